#include "server/write/delta_fetcher.h"

namespace batchstore {
namespace {

constexpr size_t kMaxRequestedBytes = size_t{4} << 20U;

}  // namespace

DeltaFetcher::DeltaFetcher(const ServerContext& context, PeerLinks& links, RepairQueue& repairs)
    : context_(context),
      links_(links),
      repairs_(repairs),
      timer_(context.environment.runtime.create_timer([this] { send_requests(); })) {}

void DeltaFetcher::schedule_requests() {
  if (context_.state.get_ledger().get_missing_commits().empty()) return fetches_.clear();
  if (!timer_->is_set()) timer_->set_deadline(context_.get_time() + context_.get_timing().get_retry_delay());
}

// Among the holders not yet asked, prefers readable ones that answer, and the same ones for all deltas with
// one `seed`.
std::optional<Position> DeltaFetcher::choose_peer(const DeltaId& id, Fetch& fetch, uint64_t seed) const {
  PositionSet peers = context_.state.get_tables().get_holders(id.row) &
                      (context_.state.get_active() | context_.state.get_unreachable());
  peers.erase(context_.state.get_position());
  if (peers.empty()) return std::nullopt;
  if ((peers - fetch.asked).empty()) fetch.asked = {};
  peers -= fetch.asked;
  if (peers.intersects(context_.session.get_readable())) peers &= context_.session.get_readable();
  if (!(peers - silent_peers_).empty()) peers -= silent_peers_;
  const size_t next = peers.find_next(seed % context_.state.get_view().members.size());
  const auto peer = static_cast<Position>(next == kMaxPositions ? *peers.begin() : next);
  fetch.asked.insert(peer);
  return peer;
}

void DeltaFetcher::send_requests() {
  if (!context_.session.is_following()) return;
  const Duration now = context_.get_time();
  const uint64_t seed = context_.environment.runtime.generate_random();
  const absl::btree_map<DeltaId, Fetch> previous = std::exchange(fetches_, {});
  absl::btree_map<Position, DeltaRequest> requests;
  size_t byte_count = 0;
  for (const auto& [index, id] : context_.state.get_ledger().get_missing_commits()) {
    if (byte_count >= kMaxRequestedBytes) break;
    byte_count += sizeof(Fetch) + context_.state.get_tables().find_table(id.row.table)->record_bytes;
    const auto known = previous.find(id);
    Fetch& fetch = fetches_[id] = known == previous.end() ? Fetch{now, now} : known->second;
    if (now < fetch.retry_time) continue;
    fetch.retry_time = now + context_.get_timing().heartbeat_interval;
    const std::optional<Position> peer = choose_peer(id, fetch, seed);
    if (!peer) continue;
    DeltaRequest& request = requests[*peer];
    if (request.deltas.size() == kMaxFetchedDeltas) {
      context_.send(links_.get_connection(*peer), std::exchange(request, {}));
    }
    request.deltas.push_back(id);
  }
  for (const auto& [peer, request] : requests) {
    context_.send(links_.get_connection(peer), request);
    silent_peers_.insert(peer);
  }
  schedule_requests();
}

void DeltaFetcher::handle_reply(Position peer, const DeltaReply& reply) {
  silent_peers_.erase(peer);
  for (const DeltaId& id : reply.absent_deltas) {
    const auto entry = fetches_.find(id);
    if (entry == fetches_.end() || !entry->second.asked.contains(peer)) continue;
    // At most w holders were skipped. The others lack a delta only after a disk fault or its fold.
    if (++entry->second.refusal_count <= context_.state.get_view().skip_limit) {
      entry->second.retry_time = context_.get_time();
    } else if (context_.state.get_ledger().has_missing_delta(id.row) &&
               !repairs_.is_repairing(get_stripe_key(id.row))) {
      BATCHSTORE_PROBE("server.missing_delta_decoded");
      repairs_.request_repair(get_stripe_key(id.row));
    }
  }
}

Duration DeltaFetcher::get_delay() const {
  const DeltaLedger::CommitSet& missing = context_.state.get_ledger().get_missing_commits();
  if (missing.empty() || !context_.session.is_following()) return {};
  const auto oldest = fetches_.find(missing.begin()->second);
  return oldest == fetches_.end() ? Duration{} : context_.get_time() - oldest->second.start_time;
}

}  // namespace batchstore
