#include "coordinator/pin_table.h"

#include <algorithm>
#include <array>

namespace batchstore {

void PinTable::add_pins(std::shared_ptr<const CommitBatch> batch) {
  for (const CommitEntry& commit : batch->commits) {
    auto& pins = pins_[{commit.row.table, commit.row.stripe}];
    if (pins.empty()) ++key_counts_[get_filter_index(commit.row.table, commit.row.stripe)];
    auto* pin = std::ranges::find(pins, commit.row.slot, &RowPin::slot);
    if (pin == pins.end()) pin = &pins.emplace_back(RowPin{commit.row.slot});
    pin->version = std::max(pin->version, commit.version);
    pin->index = commit.index;
  }
  batches_.push_back(std::move(batch));
}

void PinTable::remove_pins(CommitIndex stable_index) {
  for (; !batches_.empty() && batches_.front()->get_last_index() <= stable_index; batches_.pop_front()) {
    for (const CommitEntry& commit : batches_.front()->commits) {
      const auto stripe = pins_.find(PinKey(commit.row.table, commit.row.stripe));
      auto& pins = stripe->second;
      const auto* pin = std::ranges::find(pins, commit.index, &RowPin::index);
      if (pin != pins.end()) pins.erase(pin);
      if (!pins.empty()) continue;
      pins_.erase(stripe);
      --key_counts_[get_filter_index(commit.row.table, commit.row.stripe)];
    }
  }
}

void PinTable::list_pins(std::span<const PlanTable> tables, std::span<const PlanItem> items,
                         std::vector<Pin>& pins) const {
  if (pins_.empty()) return;
  std::array<uint32_t, 256> candidates;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  for (uint32_t item = 0; item < items.size();) {
    size_t count = 0;
    for (const size_t end = std::min(items.size(), item + candidates.size()); item < end; ++item) {
      candidates[count] = item;
      count +=
          key_counts_[get_filter_index(tables[items[item].table_index].id, items[item].stripe)] != 0 ? 1 : 0;
    }
    for (const uint32_t index : std::span(candidates).first(count)) {
      const auto stripe = pins_.find(PinKey(tables[items[index].table_index].id, items[index].stripe));
      if (stripe == pins_.end()) continue;
      for (const RowPin& pin : stripe->second) {
        Pin& listed = pins.emplace_back();
        listed.item = index;
        listed.slot = pin.slot;
        listed.version = pin.version;
      }
    }
  }
}

}  // namespace batchstore
