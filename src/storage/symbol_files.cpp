#include "storage/symbol_files.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/check.h"
#include "common/errors.h"
#include "storage/file_names.h"
#include "storage/unreadable_blocks.h"

namespace batchstore::storage {
namespace {

// Keeps the device busy during an import, and the final sync short. Small, because hundreds of servers may
// share the device, and each receives only a few megabytes of a small table.
constexpr uint64_t kImportWritebackBytes = uint64_t{512} << 10U;
// The log's syncs queue behind these bytes at the device.
constexpr uint64_t kMaxActiveWritebackBytes = uint64_t{8} << 20U;
// Exceeds kImportWritebackBytes, because logged slots are often rewritten, and their writeback competes with
// the log's syncs.
constexpr uint64_t kLoggedWritebackBytes = uint64_t{8} << 20U;
constexpr uint64_t kMaxMergedBytes = uint64_t{256} << 10U;

// Makes the copy durable. Blocks of zeros become holes, and so do the defective ones, whose offsets are added
// to `defective_offsets`. Returns false, with the copy incomplete, after a read error that may be transient.
absl::StatusOr<bool> copy_sparse_file(const StoreDirectory& directory, File& source, uint64_t size,
                                      File& destination, std::vector<uint64_t>& defective_offsets) {
  Buffer block(kBlockBytes);
  const Buffer zeros(kBlockBytes);
  Buffer chunk(kMaxMergedBytes);
  for (uint64_t offset = 0; offset < size; offset += kBlockBytes) {
    if (offset % chunk.size() == 0) source.read(offset, chunk).IgnoreError();  // Readahead is disabled.
    const absl::Status status = read_and_confirm_errors(directory, source, offset, block);
    if (absl::IsDataLoss(status)) {
      defective_offsets.push_back(offset);
      continue;
    }
    if (!status.ok()) return false;
    if (std::memcmp(block.data(), zeros.data(), kBlockBytes) != 0)
      BATCHSTORE_RETURN_IF_ERROR(directory.write_file(destination, offset, block));
  }
  BATCHSTORE_RETURN_IF_ERROR(destination.sync());
  return true;
}

// Returns the ranges that contain the gaps between the sorted `extents`, as offsets from the first one. They
// include no block that the extents overwrite completely.
absl::InlinedVector<std::pair<uint64_t, uint64_t>, 2> list_gap_ranges(
    std::span<const SymbolFiles::Extent> extents) {
  absl::InlinedVector<std::pair<uint64_t, uint64_t>, 2> ranges;
  const uint64_t base = extents.front().location.offset;
  uint64_t gap_start = base;
  for (const SymbolFiles::Extent& extent : extents) {
    if (const uint64_t gap_end = extent.location.offset; gap_start < gap_end) {
      if (ranges.empty() || (base + ranges.back().second - 1) / kBlockBytes + 1 < gap_start / kBlockBytes)
        ranges.emplace_back(gap_start - base, 0);
      ranges.back().second = gap_end - base;
    }
    gap_start = std::max(gap_start, extent.location.offset + extent.data.size());
  }
  return ranges;
}

}  // namespace

bool SymbolFiles::try_read(const FileLocation& location, MutableBytes output) {
  const std::shared_ptr<File> file = find_current_file(location, output.size());
  return file != nullptr && file->try_read(location.offset, output);
}

bool SymbolFiles::prefetch_page(const FileLocation& location) {
  std::byte ignored{};
  return try_read(location, {&ignored, 1});
}

bool SymbolFiles::start_block_read(const FileLocation& location) {
  const std::shared_ptr<File> file = find_open_file(location.segment);
  if (file == nullptr) return true;
  std::byte ignored{};
  return !file->is_memory_backed() && !file->try_read(location.offset, {&ignored, 1}) &&
         location.offset < file->get_size().value_or(UINT64_MAX);
}

absl::Status SymbolFiles::read(const FileLocation& location, MutableBytes output, PageCache page_cache) {
  const absl::StatusOr<std::shared_ptr<File>> file = open_file(location.segment, OpenMode::kExisting);
  absl::Status status = file.status();
  if (file.ok()) {
    if (deferred_writes_.overlaps_range(location, output.size()))
      return deferred_writes_.read_range(**file, location, output);
    status = page_cache == PageCache::kUse ? (*file)->read(location.offset, output)
                                           : (*file)->read_directly(location.offset, output);
  }
  if (!status.ok()) std::ranges::fill(output, std::byte{0});
  return absl::IsNotFound(file.status()) ? absl::OkStatus() : status;
}

absl::Status SymbolFiles::write_logged_batch(const LoggedBatch& batch) {
  std::vector<Extent> extents;
  extents.reserve(batch.get_pages().size() + 2 * batch.get_slots().size());
  for (const MovedPage& moved : batch.get_pages()) extents.push_back({moved.location, moved.page});
  for (const LoggedBatch::Slot& slot : batch.get_slots()) {
    if (!slot.entry.empty()) extents.push_back({slot.page_location + slot.offset_in_page, slot.entry});
    extents.push_back({slot.location, slot.content});
    logged_bytes_since_writeback_ += slot.content.size();
  }
  BATCHSTORE_RETURN_IF_ERROR(write_extents(std::move(extents), WriteKind::kLogged));
  if (logged_bytes_since_writeback_ < kLoggedWritebackBytes) return absl::OkStatus();
  logged_bytes_since_writeback_ = 0;
  for (const InstanceKey& segment : unsynced_segments_) {
    if (const std::shared_ptr<File> file = find_open_file(segment)) file->start_writeback(0, 0);
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> SymbolFiles::write_unused_slots(const std::vector<Extent>& extents,
                                                     bool may_use_reserve) {
  // A replay of deferred bytes could overwrite these slots, which no log entry would restore.
  if (had_deferred_writes_ || !deferred_writes_.is_empty()) return false;
  if (!write_extents(extents, may_use_reserve ? WriteKind::kStagedWithReserve : WriteKind::kStaged).ok())
    return false;
  absl::btree_set<InstanceKey> segments;
  for (const Extent& extent : extents) segments.insert(extent.location.segment);
  for (const InstanceKey& segment : segments) {
    const absl::StatusOr<std::shared_ptr<File>> file = open_file(segment, OpenMode::kExisting);
    if (!file.ok()) return false;
    BATCHSTORE_RETURN_IF_ERROR((*file)->sync());
    if (!(*file)->check_name().ok()) return false;
    if (durable_segments_.contains(segment)) continue;
    BATCHSTORE_RETURN_IF_ERROR(directory_.sync_directory());
    durable_segments_.insert(segment);
  }
  return true;
}

absl::Status SymbolFiles::replay_deferred_write(const FileLocation& location, Bytes data) {
  if (absl::Status status = write_range(location, data); !absl::IsResourceExhausted(status)) return status;
  deferred_writes_.defer_range(location, data);
  return absl::OkStatus();
}

absl::Status SymbolFiles::write_imported_runs(std::span<const std::shared_ptr<SlotRun>> runs) {
  for (const auto& run : runs) {
    BATCHSTORE_ASSIGN_OR_RETURN(const std::shared_ptr<File> file, open_for_write(run->slot_location.segment));
    const auto write_file = [&](uint64_t offset, Bytes data) { return file->write(offset, data); };
    BATCHSTORE_RETURN_IF_ERROR(deferred_writes_.write_range(*file, run->page_location + run->offset_in_page,
                                                            run->entries, write_file));
    BATCHSTORE_RETURN_IF_ERROR(
        deferred_writes_.write_range(*file, run->slot_location, run->slots, write_file));
    schedule_import_writeback(*run);
    BATCHSTORE_RETURN_IF_ERROR(limit_import_writeback());
  }
  return absl::OkStatus();
}

absl::Status SymbolFiles::rewrite_range(const FileLocation& location, size_t size) {
  Buffer content(size);
  if (!read(location, content, PageCache::kUse).ok()) return absl::OkStatus();
  return write_range(location, content);
}

absl::StatusOr<std::shared_ptr<File>> SymbolFiles::open_for_write(const InstanceKey& segment) {
  unsynced_segments_.insert(segment);
  return open_file(segment, OpenMode::kCreate);
}

absl::Status SymbolFiles::write_extents(std::vector<Extent> extents, WriteKind kind) {
  std::ranges::stable_sort(extents, {}, &Extent::location);
  Buffer merged;
  for (auto first = extents.begin(); first != extents.end();) {
    const FileLocation start = first->location;
    uint64_t size = 0;
    auto end = first;
    for (; end != extents.end() && end->location < start + (size + kBlockBytes) && size < kMaxMergedBytes;
         ++end) {
      size = std::max<uint64_t>(size, end->location.offset - start.offset + end->data.size());
    }
    BATCHSTORE_ASSIGN_OR_RETURN(const std::shared_ptr<File> file, open_for_write(start.segment));
    const std::span group(std::exchange(first, end), end);
    if (merged.size() < size) merged.resize(size);
    const MutableBytes range = MutableBytes(merged).first(size);
    const auto read_gap = [&](const std::pair<uint64_t, uint64_t>& gap) {
      const MutableBytes bytes = range.subspan(gap.first, gap.second - gap.first);
      return try_read(start + gap.first, bytes) ||
             (kind != WriteKind::kLogged && read(start + gap.first, bytes, PageCache::kUse).ok());
    };
    if (group.size() > 1 && std::ranges::all_of(list_gap_ranges(group), read_gap)) {
      for (const Extent& extent : group)
        std::ranges::copy(extent.data, range.subspan(extent.location.offset - start.offset).begin());
      BATCHSTORE_RETURN_IF_ERROR(write_extent(*file, {start, range}, kind));
      continue;
    }
    for (const Extent& extent : group) BATCHSTORE_RETURN_IF_ERROR(write_extent(*file, extent, kind));
  }
  return absl::OkStatus();
}

absl::Status SymbolFiles::write_extent(File& file, const Extent& extent, WriteKind kind) {
  if (kind == WriteKind::kStaged) return file.write(extent.location.offset, extent.data);
  if (kind == WriteKind::kStagedWithReserve)
    return directory_.write_file(file, extent.location.offset, extent.data);
  return deferred_writes_.write_range(file, extent.location, extent.data, [&](uint64_t offset, Bytes data) {
    return directory_.write_file(file, offset, data);
  });
}

absl::Status SymbolFiles::retry_deferred_writes() {
  while (const std::optional<FileLocation> location = deferred_writes_.select_next_block()) {
    BATCHSTORE_ASSIGN_OR_RETURN(const std::shared_ptr<File> file, open_for_write(location->segment));
    const auto write_file = [&](uint64_t offset, Bytes data) {
      return directory_.write_file(*file, offset, data);
    };
    BATCHSTORE_ASSIGN_OR_RETURN(const bool is_written,
                                deferred_writes_.flush_block(*file, *location, write_file));
    if (!is_written) break;
  }
  return absl::OkStatus();
}

// Covers only finished buckets. Each part of an import has an unfinished one, whose writeback would be a
// small write, and would be repeated for the index page and the last block.
void SymbolFiles::schedule_import_writeback(const SlotRun& run) {
  const uint32_t bucket_stripes = run.table.shape.bucket_stripes;
  if (run.get_end_stripe() % bucket_stripes != 0) return;
  const FileLocation start = run.page_location;
  if (imported_ranges_.empty() || imported_ranges_.back().first.segment != start.segment ||
      imported_ranges_.back().first.offset + imported_ranges_.back().second != start.offset) {
    imported_ranges_.emplace_back(start, 0);
  }
  imported_ranges_.back().second += get_dense_bucket_bytes(run.table.shape);
  imported_range_bytes_ += get_dense_bucket_bytes(run.table.shape);
  if (imported_range_bytes_ < kImportWritebackBytes) return;
  imported_range_bytes_ = 0;
  for (const auto& [location, size] : std::exchange(imported_ranges_, {})) {
    if (const std::shared_ptr<File> file = find_open_file(location.segment)) {
      file->start_writeback(location.offset, size);
      writeback_ranges_.emplace_back(location, size);
      writeback_bytes_ += size;
    }
  }
}

absl::Status SymbolFiles::limit_import_writeback() {
  while (writeback_bytes_ > kMaxActiveWritebackBytes) {
    const auto [location, size] = writeback_ranges_.front();
    writeback_ranges_.pop_front();
    writeback_bytes_ -= size;
    if (const std::shared_ptr<File> file = find_open_file(location.segment))
      BATCHSTORE_RETURN_IF_ERROR(file->wait_for_writeback(location.offset, size));
  }
  return absl::OkStatus();
}

absl::Status SymbolFiles::sync_files() {
  BATCHSTORE_RETURN_IF_ERROR(retry_deferred_writes());
  had_deferred_writes_ = !deferred_writes_.is_empty();
  for (const InstanceKey& segment : unsynced_segments_) {
    const absl::StatusOr<std::shared_ptr<File>> file = open_file(segment, OpenMode::kExisting);
    if (absl::IsNotFound(file.status())) continue;  // Its table was dropped, or its symbols are corrupt.
    BATCHSTORE_RETURN_IF_ERROR(file.ok() ? (*file)->sync() : file.status());
  }
  unsynced_segments_.clear();
  return absl::OkStatus();
}

absl::Status SymbolFiles::restore_deleted_files() {
  // Without a directory there is nothing to restore the files to.
  const absl::StatusOr<std::vector<std::string>> names = directory_.list_files();
  if (!names.ok()) return absl::OkStatus();
  const absl::btree_set<std::string> existing_names(names->begin(), names->end());
  std::unique_lock lock(mutex_);
  for (const auto& [segment, file] : open_files_) {
    if (!existing_names.contains(get_segment_name(segment.first, segment.second)))
      deleted_files_.emplace(segment, file);
  }
  lock.unlock();
  for (; !deleted_files_.empty(); deleted_files_.erase(deleted_files_.begin())) {
    const auto& [segment, file] = *deleted_files_.begin();
    BATCHSTORE_ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
    if (size == 0) continue;  // A read opened it while its table was dropped.
    const std::string name = get_segment_name(segment.first, segment.second);
    spdlog::error("the file {} was deleted; restoring it from its open descriptor",
                  directory_.get_full_name(name));
    BATCHSTORE_ASSIGN_OR_RETURN(const std::shared_ptr<File> copy,
                                directory_.open_file(name, OpenMode::kCreate));
    std::vector<uint64_t> defective_offsets;
    BATCHSTORE_ASSIGN_OR_RETURN(const bool is_complete,
                                copy_sparse_file(directory_, *file, size, *copy, defective_offsets));
    if (!is_complete) break;
    BATCHSTORE_RETURN_IF_ERROR(directory_.sync_directory());
    for (const uint64_t offset : defective_offsets)
      BATCHSTORE_RETURN_IF_ERROR(deferred_writes_.set_block_source({segment, offset}, file));
    const std::scoped_lock swap_lock(mutex_);
    if (const auto entry = open_files_.find(segment); entry != open_files_.end()) entry->second = copy;
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<std::string>> SymbolFiles::truncate_files(const std::string& name_prefix) const {
  BATCHSTORE_ASSIGN_OR_RETURN(std::vector<std::string> names, directory_.list_files());
  std::erase_if(names, [&](const std::string& name) { return !name.starts_with(name_prefix); });
  for (const std::string& name : names) {
    const absl::StatusOr<std::shared_ptr<File>> file = directory_.open_file(name, OpenMode::kExisting);
    if (absl::IsNotFound(file.status())) continue;  // It was deleted after the listing.
    BATCHSTORE_RETURN_IF_ERROR(file.ok() ? (*file)->truncate(0) : file.status());
  }
  return names;
}

absl::Status SymbolFiles::remove_files(const std::string& name_prefix) {
  // Otherwise the last close would free the blocks, at any time and on any thread.
  BATCHSTORE_ASSIGN_OR_RETURN(const std::vector<std::string> names, truncate_files(name_prefix));
  for (const std::string& name : names) BATCHSTORE_RETURN_IF_ERROR(directory_.remove_file(name));
  const auto is_segment_removed = [&](const InstanceKey& segment) {
    return get_segment_name(segment.first, segment.second).starts_with(name_prefix);
  };
  deferred_writes_.erase_segments(is_segment_removed);
  absl::erase_if(durable_segments_, is_segment_removed);
  const auto is_removed = [&](const auto& entry) { return is_segment_removed(entry.first); };
  absl::erase_if(deleted_files_, is_removed);
  const std::scoped_lock lock(mutex_);
  absl::erase_if(open_files_, is_removed);
  return absl::OkStatus();
}

std::shared_ptr<File> SymbolFiles::find_open_file(const InstanceKey& segment) {
  const std::scoped_lock lock(mutex_);
  const auto found = open_files_.find(segment);
  return found == open_files_.end() ? nullptr : found->second;
}

std::shared_ptr<File> SymbolFiles::find_current_file(const FileLocation& location, size_t size) {
  return deferred_writes_.overlaps_range(location, size) ? nullptr : find_open_file(location.segment);
}

absl::StatusOr<std::shared_ptr<File>> SymbolFiles::open_file(const InstanceKey& segment, OpenMode mode) {
  if (std::shared_ptr<File> file = find_open_file(segment)) return file;
  absl::StatusOr<std::shared_ptr<File>> file =
      directory_.open_file(get_segment_name(segment.first, segment.second), mode);
  BATCHSTORE_RETURN_IF_ERROR(file.status());
  std::shared_ptr<File> evicted_file;  // Closed after the mutex is released.
  const std::scoped_lock lock(mutex_);
  // Evicts round-robin, but no file that is in use, because its descriptors would stay open.
  for (size_t attempt_count = 0; open_files_.size() >= max_open_files_; ++attempt_count) {
    if (attempt_count == open_files_.size()) return file;
    auto victim = open_files_.upper_bound(last_evicted_);
    if (victim == open_files_.end()) victim = open_files_.begin();
    last_evicted_ = victim->first;
    if (victim->second.use_count() > 1) continue;
    evicted_file = std::move(victim->second);
    open_files_.erase(victim);
  }
  return open_files_.try_emplace(segment, *file).first->second;
}

}  // namespace batchstore::storage
