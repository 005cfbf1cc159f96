#include "coordinator/plan_log.h"

#include <algorithm>
#include <utility>

#include "common/check.h"

namespace batchstore {
namespace {

// They may hold a catalog or many rows, so few of them should wait for an idle reader.
constexpr uint64_t kLargeEntrySize = 512;

uint64_t get_entry_size(const PlanLog::Entry& entry) {
  if (const auto* batch = std::get_if<CommitBatch>(&entry)) return batch->commits.size();
  const bool is_large =
      std::holds_alternative<InstalledView>(entry) || std::holds_alternative<ClosedRows>(entry);
  return is_large ? kLargeEntrySize : 1;
}

}  // namespace

size_t PlanLog::add_reader() {
  BATCHSTORE_CHECK(entries_.size() == tail_.entry_count);
  readers_.emplace_back();
  return readers_.size() - 1;
}

const std::shared_ptr<const PlanLog::Entry>& PlanLog::append_entry(Entry entry) {
  ++tail_.entry_count;
  tail_.size += get_entry_size(entry);
  return entries_.emplace_back(std::make_shared<const Entry>(std::move(entry)));
}

void PlanLog::take_entries(size_t reader, Entries& entries) {
  const auto find_entry = [this](Cursor cursor) {
    return entries_.end() - static_cast<ptrdiff_t>(tail_.entry_count - cursor.entry_count);
  };
  entries.assign(find_entry(std::exchange(readers_[reader], tail_)), entries_.end());
  entries_.erase(entries_.begin(), find_entry(std::ranges::min(readers_, {}, &Cursor::entry_count)));
}

}  // namespace batchstore
