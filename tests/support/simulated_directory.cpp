#include "support/simulated_directory.h"

#include <algorithm>
#include <cstring>
#include <set>

#include "common/bytes.h"

namespace batchstore {
namespace {

void apply_to_entries(const SimulatedDirectory::Change& change, SimulatedDirectory::Entries& entries) {
  entries.erase(change.old_name);
  if (!change.new_name.empty()) entries[change.new_name] = change.inode;
}

}  // namespace

uint64_t SimulatedInode::draw_used_offset(simulation::Random& random) const {
  const auto sector = std::next(sectors_.begin(), static_cast<ptrdiff_t>(random.draw_index(sectors_.size())));
  const uint64_t start = sector->first * kSectorBytes;
  return start + random.draw_index(std::min(kSectorBytes, size_ - start));
}

void SimulatedInode::read(uint64_t offset, MutableBytes output) const {
  std::ranges::fill(output, std::byte{0});
  const uint64_t end = offset + output.size();
  for (auto sector = sectors_.lower_bound(offset / kSectorBytes);
       sector != sectors_.end() && sector->first * kSectorBytes < end; ++sector) {
    const uint64_t start = std::max(offset, sector->first * kSectorBytes);
    const uint64_t count = std::min(end, (sector->first + 1) * kSectorBytes) - start;
    std::copy_n(sector->second->begin() + start % kSectorBytes, count,
                output.subspan(start - offset).begin());
  }
}

void SimulatedInode::write(uint64_t offset, Bytes data) {
  size_ = std::max(size_, offset + data.size());
  while (!data.empty()) {
    const uint64_t index = offset / kSectorBytes;
    const Bytes piece = data.first(std::min<size_t>(data.size(), kSectorBytes - offset % kSectorBytes));
    std::array<std::byte, kSectorBytes> content{};
    if (piece.size() < kSectorBytes) read(index * kSectorBytes, content);
    std::memcpy(&content[offset % kSectorBytes], piece.data(), piece.size());
    replace_sector(index,
                   is_all_zero(content) ? nullptr : std::make_shared<const decltype(content)>(content));
    data = data.subspan(piece.size());
    offset += piece.size();
  }
}

void SimulatedInode::truncate(uint64_t size) {
  if (size < size_ && size % kSectorBytes != 0) write(size, Buffer(kSectorBytes - size % kSectorBytes));
  while (!sectors_.empty() && sectors_.rbegin()->first * kSectorBytes >= size)
    replace_sector(sectors_.rbegin()->first, nullptr);
  // A failed sync discards writes. It cannot undo a truncation that is repeated and synced later.
  for (auto& [index, history] : unsynced_sectors_) {
    if (index * kSectorBytes >= size) history.is_skipped_by_sync = false;
  }
  size_ = size;
  preallocated_bytes_ = std::min(preallocated_bytes_, size);
}

void SimulatedInode::preallocate(uint64_t size) {
  size_ = std::max(size_, size);
  preallocated_bytes_ = std::max(preallocated_bytes_, size);
}

uint64_t SimulatedInode::count_unallocated_bytes(uint64_t offset, uint64_t size) const {
  if (offset + size <= preallocated_bytes_) return 0;
  uint64_t byte_count = 0;
  for (uint64_t index = std::max(offset, preallocated_bytes_) / kSectorBytes;
       index * kSectorBytes < offset + size; ++index) {
    byte_count += sectors_.contains(index) ? 0 : kSectorBytes;
  }
  return byte_count;
}

void SimulatedInode::mix_sectors(const SimulatedInode& other, simulation::Random& random,
                                 uint64_t run_sectors, double probability) {
  std::set<uint64_t> runs;
  for (const auto* sectors : {&std::as_const(sectors_), &other.sectors_}) {
    for (const auto& [index, sector] : *sectors) runs.insert(index / run_sectors);
  }
  for (const uint64_t run : runs) {
    if (!random.draw_boolean(probability)) continue;
    Buffer content(run_sectors * kSectorBytes);
    other.read(run * content.size(), content);
    if (run * content.size() < size_) corrupt_range(run * content.size(), content);
  }
}

void SimulatedInode::corrupt_range(uint64_t offset, Bytes data) {
  auto unsynced_sectors = std::exchange(unsynced_sectors_, {});
  write(offset, data.first(std::min<size_t>(data.size(), size_ - offset)));
  unsynced_sectors_ = std::move(unsynced_sectors);
}

void SimulatedInode::corrupt_size(uint64_t size) {
  truncate(size);
  sync();
}

void SimulatedInode::sync() {
  absl::erase_if(unsynced_sectors_, [](const auto& entry) { return !entry.second.is_skipped_by_sync; });
  durable_size_ = size_;
}

void SimulatedInode::fail_sync() {
  for (auto& [index, history] : unsynced_sectors_) history.is_skipped_by_sync = true;
}

void SimulatedInode::lose_power(simulation::Random& random, double loss_probability) {
  for (const auto& [index, history] : unsynced_sectors_) {
    if (!random.draw_boolean(loss_probability)) continue;
    set_sector(index,
               history.versions[loss_probability < 1 ? random.draw_index(history.versions.size()) : 0]);
  }
  const uint64_t new_size =
      size_ != durable_size_ && random.draw_boolean(loss_probability) ? durable_size_ : size_;
  size_ = UINT64_MAX / 2;  // Reverted sectors may lie beyond either size.
  truncate(new_size);
  unsynced_sectors_.clear();
  durable_size_ = size_;
}

SimulatedInode::Sector SimulatedInode::get_sector(uint64_t index) const {
  const auto found = sectors_.find(index);
  return found == sectors_.end() ? nullptr : found->second;
}

void SimulatedInode::set_sector(uint64_t index, Sector sector) {
  if (sector == nullptr) {
    sectors_.erase(index);
  } else {
    sectors_[index] = std::move(sector);
  }
}

void SimulatedInode::replace_sector(uint64_t index, Sector sector) {
  Sector old_sector = get_sector(index);
  if (old_sector == nullptr && sector == nullptr && !unsynced_sectors_.contains(index)) return;
  SectorHistory& history = unsynced_sectors_[index];
  history.versions.push_back(std::move(old_sector));
  history.is_skipped_by_sync = false;
  set_sector(index, std::move(sector));
}

void SimulatedDirectory::apply_change(Change change) {
  apply_to_entries(change, entries);
  unsynced_changes.push_back(std::move(change));
}

void SimulatedDirectory::sync() {
  durable_entries = entries;
  unsynced_changes.clear();
}

void SimulatedDirectory::lose_power(simulation::Random& random) {
  const auto draw_probability = [&] { return random.draw_element({0.0, 0.1, 0.5, 0.5, 1.0, 1.0}); };
  entries = durable_entries;
  const double change_loss_probability = draw_probability();
  for (const Change& change : unsynced_changes) {
    if (!random.draw_boolean(change_loss_probability)) apply_to_entries(change, entries);
  }
  for (const auto& [name, inode] : entries) inode->lose_power(random, draw_probability());
  *this = copy_durably();  // Separates names that a partly lost rename left on one inode.
}

SimulatedDirectory SimulatedDirectory::copy_durably() const {
  SimulatedDirectory copy;
  simulation::Random unused_random(0);
  for (const auto& [name, inode] : entries) {
    copy.entries[name] = std::make_shared<SimulatedInode>(*inode);
    copy.entries[name]->lose_power(unused_random, 0);
  }
  copy.sync();
  return copy;
}

uint64_t SimulatedDirectory::count_allocated_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [name, inode] : entries) byte_count += inode->get_allocated_bytes();
  return byte_count;
}

}  // namespace batchstore
