#include "storage/deferred_writes.h"

#include <spdlog/spdlog.h>

#include "common/check.h"
#include "common/errors.h"
#include "storage/file_names.h"
#include "storage/unreadable_blocks.h"

namespace batchstore::storage {
namespace {

constexpr size_t kMaxUnreadableBlocks = 2048;  // They take 9.5 MB of memory.

FileLocation locate_block(const FileLocation& location) {
  return {location.segment, location.offset / kBlockBytes * kBlockBytes};
}

// Returns how many of the `size` bytes at `location` are in its block.
size_t count_bytes_in_block(const FileLocation& location, size_t size) {
  return std::min(size, kBlockBytes - location.offset % kBlockBytes);
}

}  // namespace

void DeferredWrites::Block::visit_runs(absl::FunctionRef<void(size_t, Bytes)> visit_run) const {
  for (size_t start = 0, end = 0; start < kBlockBytes; start = ++end) {
    while (end < kBlockBytes && is_deferred[end]) ++end;
    if (end > start) visit_run(start, Bytes(bytes).subspan(start, end - start));
  }
}

bool DeferredWrites::overlaps_range(const FileLocation& location, size_t size) const {
  const std::scoped_lock lock(mutex_);
  const auto next = blocks_.lower_bound(locate_block(location));
  return next != blocks_.end() && next->first < location + size;
}

absl::Status DeferredWrites::read_range(File& file, const FileLocation& location, MutableBytes output) const {
  absl::Status status;
  for (FileLocation start = location; !output.empty();) {
    const MutableBytes part = output.first(count_bytes_in_block(start, output.size()));
    const std::shared_ptr<const Block> block = find_block(locate_block(start));
    const size_t first_index = start.offset % kBlockBytes;
    if (block == nullptr || (~block->is_deferred >> first_index << (kBlockBytes - part.size())).any()) {
      File& source = block != nullptr && block->source != nullptr ? *block->source : file;
      const absl::Status read_status = source.read(start.offset, part);
      if (!read_status.ok()) std::ranges::fill(part, std::byte{0});
      status.Update(read_status);
    }
    for (size_t index = 0; block != nullptr && index < part.size(); ++index) {
      if (block->is_deferred[first_index + index]) part[index] = block->bytes[first_index + index];
    }
    start = start + part.size();
    output = output.subspan(part.size());
  }
  return status;
}

absl::Status DeferredWrites::write_range(File& file, const FileLocation& location, Bytes data,
                                         FileWriter write_file) {
  if (!overlaps_range(location, data.size())) {
    absl::Status status = write_file(location.offset, data);
    if (status.ok() || absl::IsResourceExhausted(status)) return status;
  }
  Buffer content(kBlockBytes);
  for (FileLocation start = location; !data.empty();) {
    const Bytes part = data.first(count_bytes_in_block(start, data.size()));
    const FileLocation block_location = locate_block(start);
    const bool is_new = find_block(block_location) == nullptr;
    if (is_new && (part.size() == kBlockBytes || file.read(block_location.offset, content).ok())) {
      BATCHSTORE_RETURN_IF_ERROR(write_file(start.offset, part));
    } else {
      if (is_new) {
        BATCHSTORE_RETURN_IF_ERROR(check_block_limit(file, block_location));
        spdlog::warn("deferring writes to the unreadable block at offset {} of the file {}",
                     block_location.offset,
                     directory_.get_full_name(get_segment_name(start.segment.first, start.segment.second)));
      }
      defer_range(start, part);
      BATCHSTORE_RETURN_IF_ERROR(flush_block(file, block_location, write_file).status());
    }
    start = start + part.size();
    data = data.subspan(part.size());
  }
  return absl::OkStatus();
}

void DeferredWrites::defer_range(const FileLocation& location, Bytes data) {
  BATCHSTORE_CHECK(count_bytes_in_block(location, data.size()) == data.size());
  edit_block(locate_block(location), [&](Block& block) {
    const size_t first_index = location.offset % kBlockBytes;
    std::ranges::copy(data, MutableBytes(block.bytes).subspan(first_index).begin());
    for (size_t index = 0; index < data.size(); ++index) block.is_deferred.set(first_index + index);
  });
}

absl::Status DeferredWrites::set_block_source(const FileLocation& block_location,
                                              std::shared_ptr<File> source) {
  BATCHSTORE_RETURN_IF_ERROR(check_block_limit(*source, block_location));
  edit_block(block_location, [&](Block& block) {
    if (block.source == nullptr) block.source = std::move(source);
  });
  return absl::OkStatus();
}

std::optional<FileLocation> DeferredWrites::select_next_block() {
  if (blocks_.empty()) return std::nullopt;
  const auto next = blocks_.upper_bound(last_selected_block_);
  last_selected_block_ = (next == blocks_.end() ? blocks_.begin() : next)->first;
  return last_selected_block_;
}

absl::StatusOr<bool> DeferredWrites::flush_block(File& file, const FileLocation& block_location,
                                                 FileWriter write_file) {
  Buffer content(kBlockBytes);
  if (!read_range(file, block_location, content).ok()) return false;
  BATCHSTORE_RETURN_IF_ERROR(write_file(block_location.offset, content));
  const std::shared_ptr<const Block> block =
      find_block(block_location);  // Closes its source without the lock.
  const std::scoped_lock lock(mutex_);
  blocks_.erase(block_location);
  return true;
}

void DeferredWrites::erase_segments(absl::FunctionRef<bool(const InstanceKey&)> should_erase) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(blocks_, [&](const auto& entry) { return should_erase(entry.first.segment); });
}

void DeferredWrites::emit_entries(absl::FunctionRef<void(const LogEntry&)> emit_entry) const {
  for (const auto& entry : blocks_) {
    const FileLocation& location = entry.first;
    entry.second->visit_runs([&](size_t offset, Bytes run) {
      emit_entry(
          DeferredWriteEntry{location.segment.first, location.segment.second, location.offset + offset, run});
    });
  }
}

std::shared_ptr<const DeferredWrites::Block> DeferredWrites::find_block(
    const FileLocation& block_location) const {
  const std::scoped_lock lock(mutex_);
  const auto found = blocks_.find(block_location);
  return found == blocks_.end() ? nullptr : found->second;
}

void DeferredWrites::edit_block(const FileLocation& block_location, absl::FunctionRef<void(Block&)> edit) {
  const std::shared_ptr<const Block> old_block = find_block(block_location);
  auto block = old_block == nullptr ? std::make_shared<Block>() : std::make_shared<Block>(*old_block);
  edit(*block);
  const std::scoped_lock lock(mutex_);
  blocks_[block_location] = std::move(block);
}

absl::Status DeferredWrites::check_block_limit(File& file, const FileLocation& block_location) const {
  if (blocks_.size() < kMaxUnreadableBlocks) return absl::OkStatus();
  Buffer content(kBlockBytes);
  return add_error_context(
      fmt::format("more than {} blocks of the symbol files are unreadable", kMaxUnreadableBlocks),
      read_and_confirm_errors(directory_, file, block_location.offset, content));
}

}  // namespace batchstore::storage
