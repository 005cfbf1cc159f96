#include "server/digest_comparison.h"

#include "server/digests.h"

namespace batchstore {

DigestComparison::DigestComparison(const ServerContext& context, PeerLinks& links)
    : context_(context),
      links_(links),
      timer_(context.environment.runtime.create_timer([this] { finish(); })) {}

void DigestComparison::start(const TableEntry& table, std::span<const uint64_t> buckets, bool per_stripe,
                             ResultCallback on_result) {
  cancel();
  on_result_ = std::move(on_result);
  if (!assign_buckets(table, buckets)) {
    avoided_ = {};
    awaited_.clear();
    return timer_->set_deadline({});
  }
  digests_per_bucket_ = per_stripe ? table.placement.get_bucket_stripes() : 1;
  differences_.assign(buckets.size() * digests_per_bucket_, 0);
  timer_->set_deadline(context_.get_time() + 4 * context_.get_timing().eviction_timeout);
  const Position own_position = context_.state.get_position();
  DigestRequest request{request_id_, table.spec.id, 0, context_.state.get_stable_index(), per_stripe};
  for (const auto& [peer, indexes] : awaited_) {
    if (peer == own_position) continue;
    request.position = peer;
    request.buckets.clear();
    for (const size_t index : indexes) request.buckets.push_back(buckets[index]);
    context_.send(links_.get_connection(peer), request);
  }
  request.buckets.assign(buckets.begin(), buckets.end());
  compute_digests(context_, request,
                  [this, own_position, id = request_id_](const std::vector<uint64_t>& digests) {
                    if (id == request_id_) add_digests(own_position, digests);
                  });
}

bool DigestComparison::assign_buckets(const TableEntry& table, std::span<const uint64_t> buckets) {
  const Layout& layout = *context_.environment.layout;
  const Position own_position = context_.state.get_position();
  PositionSet down = avoided_;
  for (size_t position = 0; position < layout.get_parameters().position_count; ++position) {
    if (position == own_position || !context_.session.readable.contains(position)) down.insert(position);
  }
  std::optional<PositionSet> peers;
  for (size_t index = 0; index < buckets.size(); ++index) {
    if (!peers || layout.get_parameters().is_replicated) {
      const Pattern pattern =
          table.placement.get_pattern(buckets[index] * table.placement.get_bucket_stripes());
      peers = layout.find_recovery_set({pattern, own_position}, down);
      if (!peers) return false;
    }
    for (const Position peer : *peers) awaited_[peer].push_back(index);
    awaited_[own_position].push_back(index);
  }
  return true;
}

void DigestComparison::cancel() {
  ++request_id_;
  timer_->cancel();
  awaited_.clear();
  differences_.clear();
  on_result_ = nullptr;
}

void DigestComparison::handle_reply(Position peer, const DigestReply& reply) {
  const auto indexes = awaited_.find(peer);
  if (reply.request_id != request_id_ || indexes == awaited_.end()) return;
  if (reply.code == ReplyCode::kOk && reply.digests.size() == indexes->second.size() * digests_per_bucket_) {
    return add_digests(peer, reply.digests);
  }
  awaited_ = {{peer, {}}};
  finish();
}

void DigestComparison::add_digests(Position source, std::span<const uint64_t> digests) {
  const auto indexes = awaited_.extract(source);
  for (size_t digest = 0; digest < digests.size(); ++digest) {
    const size_t bucket_index = indexes.mapped()[digest / digests_per_bucket_];
    differences_[bucket_index * digests_per_bucket_ + digest % digests_per_bucket_] ^= digests[digest];
  }
  if (awaited_.empty()) timer_->set_deadline({});
}

void DigestComparison::finish() {
  for (const auto& [peer, indexes] : awaited_) {
    BATCHSTORE_PROBE("catch_up.peer_failed");
    avoided_.insert(peer);
    differences_.clear();
  }
  ResultCallback on_result = std::move(on_result_);
  std::vector<uint64_t> differences = std::move(differences_);
  cancel();
  on_result(std::move(differences));
}

}  // namespace batchstore
