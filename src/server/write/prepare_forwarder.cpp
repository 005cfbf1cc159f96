#include "server/write/prepare_forwarder.h"

#include "protocol/leader_messages.h"
#include "protocol/write_messages.h"

namespace batchstore {
namespace {

// The replies to a request wait this long for those of its other holders.
constexpr Duration kReplyCollectionTimeout = kMaxBatchDeferral;
// Beyond these limits, the oldest requests get no further replies. Their primaries then send directly.
constexpr size_t kMaxForwardedRequests = 1024;
constexpr int kRequestLifetimeSettleTimeouts = 4;
// A batch leaves at once from this size, which bounds the memory and the burst.
constexpr size_t kMaxUnsentBytes = size_t{1} << 20U;

// Returns a PREPARE with the first units of `batch` that fit into `max_bytes`, and at least one.
Prepare copy_first_units(const Prepare& batch, size_t max_bytes) {
  Prepare prepare{.applied_index = batch.applied_index, .is_datagram = batch.is_datagram};
  size_t byte_count = kFrameOverheadBytes + wire::get_encoded_size(Prepare::kType, prepare);
  for (size_t index = 0; index < batch.units.size(); ++index) {
    byte_count += wire::get_encoded_size(batch.units[index], batch.reply_ids[index]);
    if (index > 0 && byte_count > max_bytes) break;
    prepare.units.push_back(batch.units[index]);
    prepare.reply_ids.push_back(batch.reply_ids[index]);
  }
  return prepare;
}

void erase_first_units(Prepare& batch, size_t count) {
  batch.units.erase(batch.units.begin(), batch.units.begin() + count);
  batch.reply_ids.erase(batch.reply_ids.begin(), batch.reply_ids.begin() + count);
}

}  // namespace

PrepareForwarder::PrepareForwarder(const ServerContext& context, PrepareLinks& links, DeltaReceiver& receiver,
                                   absl::AnyInvocable<void(const PrepareReply&)> on_own_replies)
    : context_(context),
      links_(links),
      receiver_(receiver),
      on_own_replies_(std::move(on_own_replies)),
      batch_timer_(context.environment.runtime.create_timer([this] { send_batch(); })),
      reply_timer_(context.environment.runtime.create_timer([this] { send_replies(); })) {}

bool PrepareForwarder::is_well_formed(const Prepare& prepare) const {
  const uint32_t position_count = context_.environment.layout->get_parameters().position_count;
  return prepare.forwardings.size() == prepare.units.size() &&
         std::ranges::all_of(prepare.forwardings, [&](const Forwarding& forwarding) {
           return std::ranges::all_of(forwarding.holders,
                                      [&](Position holder) { return holder < position_count; });
         });
}

bool PrepareForwarder::handle_prepare(ConnectionId connection, const Prepare& prepare) {
  if (!is_well_formed(prepare)) return false;
  // Without a view this server knows no holder, so it only refuses its own copy.
  if (context_.get_epoch() == 0) return receiver_.handle_prepare(connection, prepare);
  BATCHSTORE_PROBE("forwarder.prepare_received");
  if (requests_.size() == kMaxForwardedRequests) requests_.erase(requests_.begin());
  const Position own_position = context_.state.get_position();
  Prepare own_copy{.applied_index = prepare.applied_index, .units = prepare.units};
  const uint64_t first_id = next_id_;
  Request& request = requests_[first_id] = {.connection = connection,
                                            .applied_index = prepare.applied_index,
                                            .is_datagram = prepare.is_datagram,
                                            .arrival_time = context_.get_time()};
  for (size_t index = 0; index < prepare.units.size(); ++index) {
    const Bytes encoded = prepare.units[index];
    Unit& unit = request.units.emplace_back(Unit{.sequence = prepare.forwardings[index].sequence,
                                                 .encoded = Buffer(encoded.begin(), encoded.end())});
    for (const Position holder : prepare.forwardings[index].holders) unit.awaited_holders.insert(holder);
    unit.awaited_holders.insert(own_position);
    own_copy.reply_ids.push_back(next_id_++);
    unsent_bytes_ += encoded.size();
  }
  // This also verifies the units, so that no holder closes this server's link because of them.
  if (!receiver_.handle_prepare(own_copy, [this, own_position](const PrepareReply& reply) {
        if (context_.state.get_position() == own_position) handle_answer(own_position, reply.answer);
      })) {
    requests_.erase(first_id);
    return false;
  }
  schedule_batch();
  return true;
}

// A batch for the streams waits only for the replies to the last one, so its size follows the holders' load.
// A busy holder reads its datagrams periodically, so more batches of them would only be more packets.
void PrepareForwarder::schedule_batch() {
  if (first_unsent_id_ == next_id_) return;
  const auto is_answered = [](const auto& entry) { return entry.second.is_answered(); };
  const bool may_send =
      unsent_bytes_ >= kMaxUnsentBytes ||
      (!had_only_datagrams_ && std::all_of(requests_.lower_bound(last_batch_id_),
                                           requests_.lower_bound(first_unsent_id_), is_answered));
  batch_timer_->set_deadline(may_send ? Duration{} : std::max(last_batch_time_ + kBatchInterval, Duration{}));
}

void PrepareForwarder::send_batch() {
  last_batch_time_ = context_.get_time();
  last_batch_id_ = std::exchange(first_unsent_id_, next_id_);
  unsent_bytes_ = 0;
  had_only_datagrams_ = true;
  const auto requests = std::ranges::subrange(requests_.lower_bound(last_batch_id_), requests_.end());
  absl::btree_map<Position, Prepare> batches;
  for (auto& [first_id, request] : requests) {
    had_only_datagrams_ &= request.is_datagram;
    for (size_t index = 0; index < request.units.size(); ++index) {
      for (const Position holder : request.units[index].awaited_holders) {
        if (holder == context_.state.get_position()) continue;
        Prepare& batch = batches[holder];
        const bool is_first = batch.units.empty();
        batch.applied_index =
            is_first ? request.applied_index : std::min(batch.applied_index, request.applied_index);
        batch.is_datagram = request.is_datagram && (is_first || batch.is_datagram);
        batch.units.emplace_back(request.units[index].encoded);
        batch.reply_ids.push_back(first_id + index);
      }
    }
  }
  for (auto& [holder, batch] : batches) send_units(holder, batch);
  for (auto& [first_id, request] : requests) {
    for (Unit& unit : request.units) unit.encoded = Buffer();
  }
}

void PrepareForwarder::send_units(Position holder, Prepare& batch) {
  if (batch.units.size() > 1) BATCHSTORE_PROBE("forwarder.units_merged");
  if (!context_.state.get_active().contains(holder)) return refuse_units(holder, batch.reply_ids);
  if (batch.is_datagram && links_.check_datagram_replies(holder)) send_datagrams(holder, batch);
  batch.is_datagram = false;
  while (!batch.units.empty() && links_.can_send(holder)) {
    const Prepare prepare = copy_first_units(batch, kFullWriteMessageBytes);
    links_.send_on_stream(holder, prepare);
    erase_first_units(batch, prepare.units.size());
  }
  refuse_units(holder, batch.reply_ids);
}

void PrepareForwarder::send_datagrams(Position holder, Prepare& batch) {
  const size_t unit_count = batch.units.size();
  while (!batch.units.empty()) {
    const Prepare prepare = copy_first_units(batch, links_.get_datagram_capacity(holder));
    if (!links_.try_send_datagram(holder, wire::encode(Prepare::kType, prepare), Urgency::kBatched)) break;
    erase_first_units(batch, prepare.units.size());
  }
  if (batch.units.size() < unit_count) links_.expect_datagram_reply(holder);
}

void PrepareForwarder::refuse_units(Position holder, std::span<const uint64_t> reply_ids) {
  if (reply_ids.empty()) return;
  BATCHSTORE_PROBE("forwarder.units_refused");
  handle_answer(holder, {.sequences = {reply_ids.begin(), reply_ids.end()}});
}

void PrepareForwarder::handle_disconnect(Position holder) {
  std::vector<uint64_t> reply_ids;
  for (const auto& [first_id, request] : requests_) {
    for (size_t index = 0; index < request.units.size(); ++index) {
      if (request.units[index].awaited_holders.contains(holder)) reply_ids.push_back(first_id + index);
    }
  }
  refuse_units(holder, reply_ids);
}

void PrepareForwarder::handle_answer(Position holder, const HolderAnswer& answer) {
  const Duration now = context_.get_time();
  // This server's own reply precedes the batch.
  const Duration deadline = !answer.is_durable ? now
                            : holder == context_.state.get_position()
                                ? now + kBatchInterval + 2 * kReplyCollectionTimeout
                                : now + kReplyCollectionTimeout;
  const Request* last_request = nullptr;
  for (const uint64_t id : answer.sequences) {
    auto entry = requests_.upper_bound(id);
    if (entry == requests_.begin()) continue;
    auto& [first_id, request] = *--entry;
    if (id - first_id >= request.units.size()) continue;
    Unit& unit = request.units[id - first_id];
    if (!unit.awaited_holders.contains(holder)) continue;
    unit.awaited_holders.erase(holder);
    std::vector<ForwardedReply>& replies = request.unsent_replies;
    if (std::exchange(last_request, &request) != &request) {
      ForwardedReply& added = replies.emplace_back(
          ForwardedReply{holder, context_.state.get_view().members[holder].server, answer});
      added.answer.sequences.clear();
    }
    replies.back().answer.sequences.push_back(unit.sequence);
    schedule_reply(request, unit.awaited_holders.empty() && request.is_answered() ? now : deadline);
  }
  schedule_batch();
}

void PrepareForwarder::schedule_reply(Request& request, Duration deadline) {
  request.reply_deadline = std::min(request.reply_deadline, deadline);
  if (reply_deadline_ <= request.reply_deadline) return;
  reply_deadline_ = request.reply_deadline;
  reply_timer_->set_deadline(reply_deadline_);
}

void PrepareForwarder::send_replies() {
  const Duration now = context_.get_time();
  const Duration expiry_time =
      now - kRequestLifetimeSettleTimeouts * context_.get_timing().get_settle_timeout();
  reply_deadline_ = Duration::max();
  std::vector<PrepareReply> own_replies;
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    Request& request = entry->second;
    if (request.reply_deadline <= now) {
      request.reply_deadline = Duration::max();
      PrepareReply replies;
      replies.forwarded_replies = std::exchange(request.unsent_replies, {});
      if (request.connection == kOwnPrimary) {
        own_replies.push_back(std::move(replies));
      } else if (!request.is_datagram ||
                 !try_send_control_datagram(context_.environment.network, request.connection, replies)) {
        context_.send(request.connection, replies);
      }
    }
    schedule_reply(request, Duration::max());
    const bool is_finished =
        request.unsent_replies.empty() && (request.is_answered() || request.arrival_time < expiry_time);
    entry = is_finished ? requests_.erase(entry) : std::next(entry);
  }
  for (const PrepareReply& replies : own_replies) on_own_replies_(replies);
}

}  // namespace batchstore
