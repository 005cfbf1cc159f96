#include "server/read/read_service.h"

#include <numeric>

#include "server/state/stored_symbol.h"

namespace batchstore {
namespace {

constexpr size_t kMaxRetainedItems = 65536;

bool is_well_formed(const ReadRequest& request) {
  return request.items.size() + request.copy_items.size() <= kMaxPlanItems &&
         std::ranges::is_sorted(request.table_changes, {}, &TableChange::first_item) &&
         (request.table_changes.empty() || request.table_changes.back().first_item < request.items.size()) &&
         std::ranges::is_sorted(request.pins, {}, &Pin::item) &&
         std::ranges::all_of(request.pins, [&](const Pin& pin) {
           return pin.item < request.items.size() && pin.slot < kMaxSlots;
         });
}

}  // namespace

bool ReadService::handle_frame(ConnectionId connection, Bytes frame) {
  if (!decode_message(frame, request_) || !is_well_formed(request_)) return false;
  const Header header{.destination = {connection, request_.is_datagram},
                      .position = request_.position,
                      .with_versions = request_.with_versions,
                      .is_hedge = request_.is_hedge,
                      .lane = request_.is_bulk ? Lane::kBulk : Lane::kSmall,
                      .term = request_.term,
                      .read_index = request_.read_index,
                      .lifetime = request_.lifetime,
                      .arrival_time = context_.get_time()};
  is_handling_request_ = true;
  if (!request_.copy_items.empty()) add_copy_reads(header);
  if (!request_.items.empty()) add_symbol_reads(header);
  is_handling_request_ = false;
  replies_.flush_replies();
  return true;
}

ReplyCode ReadService::check_access(const Header& header, TableId table_id) const {
  if (!context_.session.is_serving() || header.position != context_.state.get_position()) {
    return ReplyCode::kUnavailable;
  }
  const TableEntry* table = context_.state.get_tables().find_visible_table(table_id);
  if (table == nullptr) return context_.state.get_tables().get_missing_table_code(table_id);
  // The client would attribute a restored symbol to the plan's side of the restore.
  // Epoch 0 is that of no plan. Such a read asks for the stored symbol.
  const Epoch plan_epoch = get_stamp_epoch(header.read_index);
  if (plan_epoch != 0 && plan_epoch < context_.get_epoch() &&
      context_.state.is_restored_after(table_id, plan_epoch))
    return ReplyCode::kRetry;
  return context_.state.is_table_complete(*table) ? ReplyCode::kOk : ReplyCode::kUnavailable;
}

void ReadService::add_symbol_reads(const Header& header) {
  TableChange current{0, request_.table};
  for (const TableChange& next : request_.table_changes) {
    add_table_reads(header, current.table, current.first_item, next.first_item);
    current = next;
  }
  add_table_reads(header, current.table, current.first_item, request_.items.size());
  submit_open_run();
}

void ReadService::add_table_reads(const Header& header, TableId table_id, size_t first_index,
                                  size_t end_index) {
  // The plan's view may have switched the table to a snapshot.
  const bool may_be_restored = get_stamp_epoch(header.read_index) > context_.get_epoch() &&
                               context_.state.get_view().has_pending_restore(table_id);
  const ReplyCode access = may_be_restored ? ReplyCode::kRetry : check_access(header, table_id);
  const TableEntry* table = context_.state.get_tables().find_visible_table(table_id);
  auto pin = std::ranges::lower_bound(request_.pins, first_index, {}, &Pin::item);
  for (size_t index = first_index; index < end_index; ++index) {
    const ReadItem& requested = request_.items[index];
    const bool is_valid = access == ReplyCode::kOk && context_.is_own_stripe(*table, requested.stripe);
    Item item{requested.tag};
    for (; pin != request_.pins.end() && pin->item == index; ++pin) {
      if (is_valid && context_.get_own_slots(*table, requested.stripe).contains(pin->slot))
        item.pins.push_back(*pin);
    }
    if (is_valid) {
      add_read(header, {requested.round, {table_id, requested.stripe}}, std::move(item), table->record_bytes);
    } else {
      send_error(header, requested.tag, access == ReplyCode::kOk ? ReplyCode::kInvalidArgument : access);
    }
  }
}

// A read passes the gate only once its copy is here, so that its token is spent when its reply leaves.
void ReadService::add_copy_reads(const Header& header) {
  for (const CopyReadItem& item : request_.copy_items) {
    copies_.wait_for_copy(item.copy, item.min_version, [this, header, item](std::optional<StripeKey> stripe) {
      if (!stripe) return send_copy(header, item.tag, {});
      add_read(header, {item.round, *stripe}, {item.tag, item.copy, item.min_version},
               copies_.find_record(item.copy, item.min_version).size());
      if (!is_handling_request_) submit_open_run();
    });
  }
  submit_open_run();
}

ReadService::FreeSpace ReadService::measure_free_space(ConnectionId connection) const {
  const size_t max_read_count = gate_.get_budget().queued_reads;
  const size_t queued_bytes = context_.environment.network.get_queued_bytes(connection);
  return {max_read_count - std::min(device_read_count_, max_read_count),
          kMaxQueuedReplyBytes - std::min(queued_bytes, kMaxQueuedReplyBytes)};
}

void ReadService::add_read(const Header& header, const ReadRun::GrantedRead& read, Item item,
                           size_t reply_bytes) {
  if (free_space_.read_count == 0 || free_space_.byte_count == 0) {
    submit_open_run();
    free_space_ = measure_free_space(header.destination.connection);
    if (free_space_.read_count == 0 || free_space_.byte_count == 0)
      return send_refusal(header, item.tag, Admission::kQueueFull);
  }
  --free_space_.read_count;
  free_space_.byte_count -= std::min(free_space_.byte_count, kSymbolReplyHeadBytes + reply_bytes);
  if (header.is_hedge) {
    const Admission admission = gate_.admit_hedge(header.term, read.stripe);
    return admission == Admission::kPassed ? serve_item(header, read.stripe, std::move(item))
                                           : send_refusal(header, item.tag, admission);
  }
  if (open_run_ == nullptr) {
    if (free_runs_.empty()) free_runs_.push_back(&runs_.emplace_back(*this));
    open_run_ = free_runs_.back();
    free_runs_.pop_back();
    open_run_->header = header;
    open_run_->lane = header.lane;
    open_run_->lifetime = header.lifetime;
  }
  const Admission admission = gate_.add_read(*open_run_, header.term, read);
  admission == Admission::kPassed ? open_run_->items.push_back(std::move(item))
                                  : send_refusal(header, item.tag, admission);
}

void ReadService::submit_open_run() {
  free_space_ = {};
  if (Run* const run = std::exchange(open_run_, nullptr))
    run->reads.empty() ? release_run(*run) : gate_.submit_run(*run);
}

void ReadService::release_run(Run& run) {
  run.reads.clear();
  run.items.clear();
  // Each run would otherwise keep the memory of the longest request that it has held.
  if (runs_.size() * run.items.capacity() > kMaxRetainedItems) {
    run.reads.shrink_to_fit();
    run.items.shrink_to_fit();
  }
  free_runs_.push_back(&run);
}

void ReadService::finish_reads(Run& run, size_t first_index, size_t count, Admission admission) {
  if (admission == Admission::kPassed) {
    serve_reads(run, first_index, count);
  } else {
    for (const Item& item : std::span(run.items).subspan(first_index, count))
      send_refusal(run.header, item.tag, admission);
  }
  if (first_index + count == run.items.size()) release_run(run);
}

void ReadService::serve_reads(Run& run, size_t first_index, size_t count) {
  send_cached_symbols(run, first_index, count);
  for (const size_t index : unserved_indexes_)
    serve_item(run.header, run.reads[index].stripe, std::move(run.items[index]));
  if (!is_handling_request_) replies_.flush_replies();
}

const TableEntry* ReadService::find_plain_table(const Header& header, TableId table_id) const {
  // The view can change while a run waits for its tokens.
  if (header.with_versions || check_access(header, table_id) != ReplyCode::kOk ||
      context_.state.has_unfinished_restore(table_id))
    return nullptr;
  const TableEntry* table = context_.state.get_tables().find_visible_table(table_id);
  return table->spec.is_snapshot() ? nullptr : table;
}

void ReadService::send_cached_symbols(const Run& run, size_t first_index, size_t count) {
  const Header& header = run.header;
  unserved_indexes_.clear();
  if (run.items[first_index].copy != 0) {
    unserved_indexes_.resize(count);
    return std::iota(unserved_indexes_.begin(), unserved_indexes_.end(), first_index);
  }
  SymbolStore& store = replica_.get_store();
  const DeltaLedger& ledger = context_.state.get_ledger();
  for (const ReadRun::GrantedRead& read : std::span(run.reads).subspan(first_index, count))
    store.prefetch_cached_symbol(read.stripe.table, read.stripe.stripe);
  const TableEntry* table = nullptr;
  for (size_t index = first_index; index < first_index + count; ++index) {
    const StripeKey stripe = run.reads[index].stripe;
    if (index == first_index || stripe.table != run.reads[index - 1].stripe.table)
      table = find_plain_table(header, stripe.table);
    const bool is_plain = table != nullptr && run.items[index].pins.empty() && !ledger.has_deltas(stripe);
    const Bytes symbol =
        is_plain ? store.find_cached_symbol(stripe.table, stripe.stripe, ReadMode::kCached) : Bytes();
    if (symbol.empty()) {
      unserved_indexes_.push_back(index);
    } else {
      replies_.add_borrowed_reply(header.destination, run.items[index].tag,
                                  symbol.first(table->record_bytes));
    }
  }
  if (unserved_indexes_.size() == count) return;
  status_.read_latency.add_samples(context_.get_time() - header.arrival_time,
                                   count - unserved_indexes_.size());
  replies_.flush_replies();
}

void ReadService::serve_item(const Header& header, StripeKey stripe, Item item) {
  if (item.copy != 0) return send_copy(header, item.tag, copies_.find_record(item.copy, item.min_version));
  ++device_read_count_;
  symbols_.load_symbol(stripe,
                       [this, header, stripe, item = std::move(item)](const TableEntry* table, Bytes stored) {
                         --device_read_count_;
                         // The view can change while a read waits for its token or for the device.
                         const ReplyCode access = check_access(header, stripe.table);
                         if (access != ReplyCode::kOk) return send_error(header, item.tag, access);
                         table != nullptr ? send_symbol(header, stripe, item, *table, stored)
                                          : send_error(header, item.tag, ReplyCode::kUnavailable);
                       });
}

void ReadService::send_copy(const Header& header, uint64_t tag, Bytes record) {
  if (record.empty()) {
    BATCHSTORE_PROBE("copy.read_refused");
    ++status_.failed_copy_reads;
    return send_error(header, tag, ReplyCode::kUnavailable);
  }
  replies_.add_reply(header.destination, tag, ReplyCode::kOk, record);
  status_.read_latency.add_sample(context_.get_time() - header.arrival_time);
}

void ReadService::send_symbol(const Header& header, StripeKey stripe, const Item& item,
                              const TableEntry& table, Bytes stored) {
  const DeltaLedger& ledger = context_.state.get_ledger();
  Bytes symbol = stored;
  if (stored.empty() || !item.pins.empty() || ledger.has_deltas(stripe)) {
    copy_symbol(table, stored, symbol_);
    if (!ledger.advance_to_read_index(table, stripe.stripe, header.read_index, item.pins, symbol_)) {
      BATCHSTORE_PROBE("server.read_refused_for_missing_delta");
      return send_error(header, item.tag, ReplyCode::kUnavailable);
    }
    symbol = symbol_;
  }
  if (!header.with_versions) symbol = symbol.first(table.record_bytes);
  replies_.add_reply(header.destination, item.tag, ReplyCode::kOk, symbol);
  status_.read_latency.add_sample(context_.get_time() - header.arrival_time);
}

void ReadService::send_refusal(const Header& header, uint64_t tag, Admission admission) {
  if (admission == Admission::kExpired) {  // A reply would cost nearly as much as the symbol.
    BATCHSTORE_PROBE("gate.read_expired");
  } else if (admission == Admission::kInvalidGrant) {
    BATCHSTORE_PROBE("gate.grant_refused");
    send_error(header, tag, ReplyCode::kRetry);
  } else {
    send_error(header, tag, ReplyCode::kBusy);
  }
}

void ReadService::send_error(const Header& header, uint64_t tag, ReplyCode code) {
  if (code == ReplyCode::kBusy && !header.is_hedge) ++status_.busy_replies;
  replies_.add_reply(header.destination, tag, code, {});
}

}  // namespace batchstore
