#include "storage/scrub_positions.h"

#include "storage/file_names.h"

namespace batchstore::storage {
namespace {

constexpr uint64_t kMaxPositionFileBytes = uint64_t{1} << 20U;

}  // namespace

ScrubPositions::ScrubPositions(FileSystem& files, const StoreParts& store)
    : files_(files), store_(store), save_timer_(store.runtime.create_timer([this] { save_positions(); })) {
  const absl::StatusOr<std::shared_ptr<File>> file =
      files.open_file(kScrubPositionsName, OpenMode::kExisting);
  if (!file.ok()) return;
  Buffer content(std::min((*file)->get_size().value_or(0), kMaxPositionFileBytes));
  if (!(*file)->read(0, content).ok()) return;
  Bytes input = content;
  TableId table = 0;
  StripeId stripe = 0;
  while (wire::consume_value(input, table) && wire::consume_value(input, stripe))
    positions_[table] = stripe % kMaxStripeCount;
}

std::optional<StripeId> ScrubPositions::find_position(TableId table) const {
  const auto found = positions_.find(table);
  return found == positions_.end() ? std::nullopt : std::optional(found->second);
}

void ScrubPositions::set_position(TableId table, StripeId stripe) {
  positions_[table] = stripe;
  if (!save_timer_->is_set()) save_timer_->set_deadline(next_save_time_);
}

void ScrubPositions::save_positions() {
  next_save_time_ = store_.runtime.get_time() + kScrubPositionSaveInterval;
  // The write queue may wait for space indefinitely.
  if (std::exchange(is_saving_, true)) return save_timer_->set_deadline(next_save_time_);
  absl::erase_if(positions_,
                 [&](const auto& entry) { return store_.index.find_table(entry.first) == nullptr; });
  Buffer content;
  for (const auto& [table, stripe] : positions_)
    std::ranges::copy(wire::encode(table, stripe), std::back_inserter(content));
  store_.buffer.submit_job(
      [this, content = std::move(content)] {
        const absl::StatusOr<std::shared_ptr<File>> file =
            files_.open_file(kScrubPositionsName, OpenMode::kCreate);
        if (file.ok() && (*file)->write(0, content).ok()) (*file)->truncate(content.size()).IgnoreError();
        return absl::OkStatus();
      },
      [this] { is_saving_ = false; });
}

}  // namespace batchstore::storage
