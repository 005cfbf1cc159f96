#include "server/repair/transfer_installer.h"

#include <absl/container/inlined_vector.h>

#include "server/repair/transfer_source.h"
#include "server/state/stored_symbol.h"

namespace batchstore {
namespace {

using SlotList = absl::InlinedVector<Slot, 16>;

SlotList list_slots(const SlotSet& slots) {
  SlotList list;
  slots.visit_members([&](size_t slot) { list.push_back(static_cast<Slot>(slot)); });
  return list;
}

// Calls visit_symbol(index in the bucket, symbol) for each of `stripes`, which `symbols` has in order.
template <typename Span, typename Visitor>
void visit_symbols(const TableEntry& table, const StripeSet& stripes, Span symbols, Visitor visit_symbol) {
  stripes.visit_members([&](size_t index) {
    visit_symbol(index, symbols.first(table.symbol_bytes));
    symbols = symbols.subspan(table.symbol_bytes);
  });
}

}  // namespace

size_t TransferInstaller::install_bucket(const TableEntry& table, const BucketStripes& requested,
                                         bool is_sparse, std::span<const SourceBucket> sources) {
  const BucketContent own = store_.get_bucket_content(table.spec.id, requested.bucket);
  DecodedBucket bucket{.first_stripe = requested.bucket * table.placement.get_bucket_stripes(),
                       .stripes = requested.stripes & own.present};
  for (const SourceBucket& source : sources) {
    bucket.stripes |= source.stripes.sent;
    bucket.failed |= source.stripes.failed;
  }
  decode_symbols(table, sources, bucket);
  const StripeSet unneeded = verify_symbols(table, bucket) - own.present;
  const StripeSet stripes = bucket.stripes - bucket.failed - unneeded;
  // Only a logged write tells the ledger which deltas the symbol contains.
  StripeSet imported;
  if (own.accepts_imports && (!is_sparse || !own.sequential.empty()))
    imported =
        stripes - own.present - select_stripes_with_deltas(context_, table, {requested.bucket, stripes});
  import_symbols(table, bucket, imported);
  write_symbols(table, bucket, stripes - imported);
  for (const size_t index : bucket.failed) {
    BATCHSTORE_PROBE("transfer.symbol_left_to_repair");
    repairs_.request_repair({table.spec.id, bucket.first_stripe + index});
  }
  request_lost_tags(table.spec.id, requested.bucket);
  const size_t installed_count = (stripes - bucket.failed).size();
  if (installed_count != 0) BATCHSTORE_PROBE("server.symbol_repaired");
  return installed_count;
}

// The sources must agree on the version of each row, or else its other rows would not cancel.
void TransferInstaller::decode_symbols(const TableEntry& table, std::span<const SourceBucket> sources,
                                       DecodedBucket& bucket) {
  if (sources.size() == 1 && sources.front().stripes.sent == bucket.stripes) {
    bucket.symbols = sources.front().symbols;
    return;
  }
  symbols_.assign(bucket.stripes.size() * table.symbol_bytes, std::byte{0});
  bucket.symbols = symbols_;
  const Pattern pattern = table.placement.get_pattern(bucket.first_stripe);
  SlotSet seen_slots;
  for (const SourceBucket& source : sources) {
    const SlotSet slots = context_.environment.layout->get_symbol_slots(pattern, source.position);
    const SlotList new_slots = list_slots(slots - seen_slots);
    const SlotList repeated_slots = list_slots(slots & seen_slots);
    seen_slots |= slots;
    Bytes remaining = source.symbols;
    visit_symbols(table, bucket.stripes, MutableBytes(symbols_), [&](size_t index, MutableBytes symbol) {
      const Bytes sent = remaining.first(source.stripes.sent.contains(index) ? table.symbol_bytes : 0);
      remaining = remaining.subspan(sent.size());
      const auto get_version = [&](Slot slot) {
        return sent.empty() ? Version{} : get_slot_version(table, sent, slot);
      };
      if (!sent.empty()) xor_bytes(symbol.first(table.record_bytes), sent.first(table.record_bytes));
      for (const Slot slot : new_slots) set_slot_version(table, symbol, slot, get_version(slot));
      for (const Slot slot : repeated_slots) {
        if (get_slot_version(table, symbol, slot) != get_version(slot)) bucket.failed.insert(index);
      }
    });
  }
  const SlotList cancelled_slots =
      list_slots(seen_slots - context_.get_own_slots(table, bucket.first_stripe));
  visit_symbols(table, bucket.stripes, MutableBytes(symbols_), [&](size_t /*index*/, MutableBytes symbol) {
    for (const Slot slot : cancelled_slots) set_slot_version(table, symbol, slot, 0);
  });
}

StripeSet TransferInstaller::verify_symbols(const TableEntry& table, DecodedBucket& bucket) const {
  const SlotList slots = list_slots(context_.get_own_slots(table, bucket.first_stripe));
  const size_t row_bytes = table.record_bytes - sizeof(RowTrailer);
  const TableId hash_id = table.spec.get_hash_id();
  const Epoch epoch = context_.get_epoch();
  StripeSet zero_stripes;
  visit_symbols(table, bucket.stripes, bucket.symbols, [&](size_t index, Bytes symbol) {
    const RowTrailer trailer = read_trailer(symbol.first(table.record_bytes));
    Version version_sum = 0;
    Version newest_version = 0;
    for (const Slot slot : slots) {
      version_sum ^= get_slot_version(table, symbol, slot);
      newest_version = std::max(newest_version, get_slot_version(table, symbol, slot));
    }
    if (newest_version == 0) zero_stripes.insert(index);
    // A view that this server has not seen yet may have a cut before a later version.
    bool is_valid = version_sum == trailer.version && get_stamp_epoch(newest_version) <= epoch;
    if (is_valid && slots.size() == 1) {  // Only a plain symbol carries a hash that can be checked.
      const std::optional<uint64_t> row =
          table.placement.find_row(bucket.first_stripe + index, slots.front());
      is_valid = verify_row(hash_id, row.value_or(0), symbol.first(row_bytes), trailer);
    }
    if (!is_valid) bucket.failed.insert(index);
  });
  return zero_stripes;
}

void TransferInstaller::import_symbols(const TableEntry& table, const DecodedBucket& bucket,
                                       const StripeSet& stripes) {
  if (stripes.empty()) return;
  BATCHSTORE_PROBE("transfer.symbols_imported");
  const bool has_cuts = snapshots_.has_cuts(table.spec.id);
  StripeId run_start = 0;
  Bytes run;
  const auto finish_run = [&] {
    if (run.empty()) return;
    store_.import_symbols(
        table.spec.id, run_start, tags_, std::exchange(run, {}),
        [this, id = table.spec.id, bucket_index = run_start / table.placement.get_bucket_stripes()] {
          request_lost_tags(id, bucket_index);  // The disk may have been full.
          on_written_();
        });
    tags_.clear();
  };
  visit_symbols(table, bucket.stripes, bucket.symbols, [&](size_t index, Bytes symbol) {
    const StripeId stripe = bucket.first_stripe + index;
    if (!stripes.contains(index) || stripe != run_start + tags_.size()) finish_run();
    if (!stripes.contains(index)) return;
    if (has_cuts) snapshots_.prepare_installation(table, stripe, symbol);
    if (run.empty()) run_start = stripe;
    run = {run.empty() ? symbol.data() : run.data(), run.size() + symbol.size()};
    tags_.push_back(get_symbol_tag(table, symbol));
  });
  finish_run();
}

void TransferInstaller::write_symbols(const TableEntry& table, DecodedBucket& bucket,
                                      const StripeSet& stripes) {
  if (stripes.empty()) return;
  BATCHSTORE_PROBE("transfer.symbols_logged");
  visit_symbols(table, bucket.stripes, bucket.symbols, [&](size_t index, Bytes symbol) {
    if (!stripes.contains(index)) return;
    const StripeId stripe = bucket.first_stripe + index;
    if (!snapshots_.install_symbol(table, stripe, symbol)) return bucket.failed.insert(index);
    if (table.spec.is_snapshot()) repairs_.withdraw_repair({table.spec.id, stripe});
  });
}

void TransferInstaller::request_lost_tags(TableId table, uint64_t bucket) {
  for (const StripeId stripe : store_.list_lost_tags(table, bucket))
    repairs_.request_repair_unless_active({table, stripe});
}

}  // namespace batchstore
