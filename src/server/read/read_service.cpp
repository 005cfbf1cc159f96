#include "server/read/read_service.h"

#include "server/state/stored_symbol.h"

namespace batchstore {
namespace {

using ReplyHead = std::array<std::byte, kSymbolReplyHeadBytes>;

ReplyHead encode_reply_head(uint64_t tag, ReplyCode code, size_t symbol_bytes) {
  ReplyHead head{};
  wire::encode_into(head.data(), SymbolReply::kType, tag, code, static_cast<uint32_t>(symbol_bytes));
  return head;
}

// Epoch 0 is that of no plan. Such a read asks for the stored symbol.
bool is_restored_after(const GroupView& view, TableId table, Epoch epoch) {
  return epoch != 0 && epoch < view.epoch &&
         std::ranges::any_of(view.restore_cuts, [&](const RestoreCut& cut) {
           return cut.table == table && cut.is_final && cut.end_epoch > epoch;
         });
}

}  // namespace

bool ReadService::handle_frame(ConnectionId connection, Bytes frame) {
  if (!decode_message(frame, request_) || request_.items.size() + request_.copy_items.size() > kMaxPlanItems)
    return false;
  const Duration now = context_.get_time();
  start_copy_reads(connection, now);
  if (request_.items.empty()) return request_.pins.empty();
  // The plan's view may have switched the table to a snapshot.
  const bool may_be_restored = get_stamp_epoch(request_.read_index) > context_.get_epoch() &&
                               context_.state.get_view().has_pending_restore(request_.table);
  const ReplyCode access = may_be_restored
                               ? ReplyCode::kRetry
                               : check_access(request_.table, request_.position, request_.read_index);
  const TableEntry* table = context_.state.get_tables().find_visible_table(request_.table);
  if (access == ReplyCode::kOk && try_send_cached_symbols(connection, *table, now)) return true;
  auto pin = request_.pins.begin();
  for (size_t index = 0; index < request_.items.size(); ++index) {
    const ReadItem& item = request_.items[index];
    Read read{connection,
              item.tag,
              {request_.table, item.stripe},
              request_.read_index,
              now,
              request_.position,
              request_.with_versions,
              request_.is_datagram,
              request_.term,
              request_.lifetime,
              request_.is_hedge};
    const bool is_valid = access == ReplyCode::kOk && context_.is_own_stripe(*table, item.stripe);
    for (; pin != request_.pins.end() && pin->item <= index; ++pin) {
      if (pin->item != index || pin->slot >= kMaxSlots) return false;
      if (is_valid && context_.get_own_slots(*table, item.stripe).contains(pin->slot)) {
        read.pins.push_back(*pin);
      }
    }
    if (is_valid) {
      admit_read(std::move(read), item.round);
    } else {
      send_error(read, access == ReplyCode::kOk ? ReplyCode::kInvalidArgument : access);
    }
  }
  return pin == request_.pins.end();
}

// A read passes the gate only once its copy is here, so that its token is spent when its reply leaves.
void ReadService::start_copy_reads(ConnectionId connection, Duration arrival_time) {
  for (const CopyReadItem& item : request_.copy_items) {
    Read read{.connection = connection,
              .tag = item.tag,
              .arrival_time = arrival_time,
              .is_datagram = request_.is_datagram,
              .term = request_.term,
              .lifetime = request_.lifetime,
              .copy = item.copy,
              .min_version = item.min_version};
    copies_.wait_for_copy(
        item.copy, item.min_version,
        [this, read = std::move(read), round = item.round](std::optional<StripeKey> stripe) mutable {
          if (!stripe) return send_copy(read, {});
          read.stripe = *stripe;
          admit_read(std::move(read), round);
        });
  }
}

void ReadService::send_copy(const Read& read, Bytes record) {
  if (record.empty()) {
    BATCHSTORE_PROBE("copy.read_refused");
    ++status_.failed_copy_reads;
    return send_error(read, ReplyCode::kUnavailable);
  }
  send_reply(read, ReplyCode::kOk, record);
  status_.read_latency.add_sample(context_.get_time() - read.arrival_time);
}

// Answers the whole request from the symbol cache's memory, or else does nothing and returns false.
bool ReadService::try_send_cached_symbols(ConnectionId connection, const TableEntry& table,
                                          Duration arrival_time) {
  Network& network = context_.environment.network;
  const size_t reply_bytes = request_.items.size() * table.record_bytes;
  if (!gate_.admits_all_reads(request_.term) || !request_.pins.empty() || request_.with_versions ||
      context_.state.has_unfinished_restore(request_.table) ||
      network.get_queued_bytes(connection) + reply_bytes > kMaxQueuedReplyBytes) {
    return false;
  }
  SymbolStore& store = replica_.get_store();
  for (const ReadItem& item : request_.items) store.prefetch_cached_symbol(request_.table, item.stripe);
  absl::InlinedVector<ReplyHead, kMaxFramesPerSend> heads(request_.items.size());
  absl::InlinedVector<SplitFrame, kMaxFramesPerSend> replies;
  for (const ReadItem& item : request_.items) {
    if (!context_.is_own_stripe(table, item.stripe)) return false;
    const Bytes symbol = store.find_cached_symbol(request_.table, item.stripe, ReadMode::kCached);
    if (symbol.empty() || context_.state.get_ledger().has_deltas({request_.table, item.stripe})) return false;
    heads[replies.size()] = encode_reply_head(item.tag, ReplyCode::kOk, table.record_bytes);
    replies.push_back({heads[replies.size()], symbol.first(table.record_bytes)});
  }
  const Duration latency = context_.get_time() - arrival_time;
  for (const ReadItem& item : request_.items) {
    gate_.admit_read(request_.term, item.round, {request_.table, item.stripe});
    status_.read_latency.add_sample(latency);
  }
  if (!request_.is_datagram || !network.try_send_datagram(connection, replies, Urgency::kImmediate)) {
    network.send_frames(connection, replies);
  }
  return true;
}

ReplyCode ReadService::check_access(TableId table_id, Position position, CommitIndex read_index) const {
  if (!context_.session.is_serving() || position != context_.state.get_position()) {
    return ReplyCode::kUnavailable;
  }
  const TableEntry* table = context_.state.get_tables().find_visible_table(table_id);
  if (table == nullptr) return context_.state.get_tables().get_missing_table_code(table_id);
  // The client would attribute a restored symbol to the plan's side of the restore.
  if (is_restored_after(context_.state.get_view(), table_id, get_stamp_epoch(read_index)))
    return ReplyCode::kRetry;
  return context_.state.is_table_complete(*table) ? ReplyCode::kOk : ReplyCode::kUnavailable;
}

void ReadService::admit_read(Read read, Round round) {
  if (device_read_count_ >= context_.environment.config.limits.queued_reads ||
      context_.environment.network.get_queued_bytes(read.connection) > kMaxQueuedReplyBytes) {
    return send_error(read, ReplyCode::kBusy);
  }
  const StripeKey stripe = read.stripe;
  const Duration lifetime = read.lifetime;
  const RoundGate::Admission admission = read.is_hedge ? gate_.admit_hedge(read.term, stripe)
                                                       : gate_.admit_read(read.term, round, stripe, lifetime);
  if (admission != RoundGate::Admission::kMustQueue) return finish_admission(std::move(read), admission);
  gate_.queue_read(round, stripe, lifetime,
                   [this, read = std::move(read)](RoundGate::Admission result) mutable {
                     finish_admission(std::move(read), result);
                   });
}

void ReadService::finish_admission(Read read, RoundGate::Admission admission) {
  switch (admission) {
    case RoundGate::Admission::kPassed:
      return load_and_reply(std::move(read));
    case RoundGate::Admission::kExpired:  // A reply would cost nearly as much as the symbol.
      BATCHSTORE_PROBE("gate.read_expired");
      return;
    case RoundGate::Admission::kMustQueue:
    case RoundGate::Admission::kQueueFull:
      return send_error(read, ReplyCode::kBusy);
    case RoundGate::Admission::kInvalidGrant:
      BATCHSTORE_PROBE("gate.grant_refused");
      return send_error(read, ReplyCode::kRetry);
  }
}

void ReadService::load_and_reply(Read read) {
  if (read.copy != 0) return send_copy(read, copies_.find_record(read.copy, read.min_version));
  ++device_read_count_;
  const StripeKey stripe = read.stripe;
  symbols_.load_symbol(stripe, [this, read = std::move(read)](const TableEntry* table, Bytes stored) {
    --device_read_count_;
    // The view can change while a read waits for its round or for the device.
    const ReplyCode access = check_access(read.stripe.table, read.position, read.read_index);
    if (access != ReplyCode::kOk) return send_error(read, access);
    table != nullptr ? send_symbol(read, *table, stored) : send_error(read, ReplyCode::kUnavailable);
  });
}

void ReadService::send_symbol(const Read& read, const TableEntry& table, Bytes stored) {
  const DeltaLedger& ledger = context_.state.get_ledger();
  Bytes symbol = stored;
  if (stored.empty() || !read.pins.empty() || ledger.has_deltas(read.stripe)) {
    copy_symbol(table, stored, symbol_);
    if (!ledger.advance_to_read_index(table, read.stripe.stripe, read.read_index, read.pins, symbol_)) {
      BATCHSTORE_PROBE("server.read_refused_for_missing_delta");
      return send_error(read, ReplyCode::kUnavailable);
    }
    symbol = symbol_;
  }
  if (!read.with_versions) symbol = symbol.first(table.record_bytes);
  send_reply(read, ReplyCode::kOk, symbol);
  status_.read_latency.add_sample(context_.get_time() - read.arrival_time);
}

void ReadService::send_error(const Read& read, ReplyCode code) {
  if (code == ReplyCode::kBusy && !read.is_hedge) ++status_.busy_replies;
  send_reply(read, code, {});
}

void ReadService::send_reply(const Read& read, ReplyCode code, Bytes symbol) {
  Network& network = context_.environment.network;
  const ReplyHead head = encode_reply_head(read.tag, code, symbol.size());
  const SplitFrame reply{head, symbol};
  if (read.is_datagram && network.try_send_datagram(read.connection, {&reply, 1}, Urgency::kImmediate))
    return;
  reply.copy_to(network.append_frame(read.connection, reply.size()));
}

}  // namespace batchstore
