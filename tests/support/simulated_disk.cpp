#include "support/simulated_disk.h"

#include "support/simulated_file_system.h"

namespace batchstore {
namespace {

// Returns nullptr if no file with the prefix has content.
const SimulatedDirectory::Entries::value_type* draw_file(SimulatedDiskState& disk,
                                                         const std::string& name_prefix) {
  std::vector<const SimulatedDirectory::Entries::value_type*> candidates;
  for (const auto& entry : disk.directory.entries) {
    if (entry.first.starts_with(name_prefix) && entry.second->get_used_bytes() > 0)
      candidates.push_back(&entry);
  }
  return candidates.empty() ? nullptr : candidates[disk.random.draw_index(candidates.size())];
}

bool damage_random_offset(SimulatedDiskState& disk, const std::string& name_prefix,
                          const std::function<void(SimulatedInode&, uint64_t)>& damage_inode) {
  const auto* file = draw_file(disk, name_prefix);
  if (file != nullptr) damage_inode(*file->second, file->second->draw_used_offset(disk.random));
  return file != nullptr;
}

}  // namespace

SimulatedDisk::SimulatedDisk(uint64_t seed)
    : state_(std::make_shared<SimulatedDiskState>(SimulatedDiskState{simulation::Random(seed)})) {}

std::unique_ptr<FileSystem> SimulatedDisk::open_file_system(Runtime& runtime) {
  crash_process();
  return std::make_unique<SimulatedFileSystem>(state_, runtime);
}

DiskBehavior& SimulatedDisk::get_behavior() { return state_->behavior; }

void SimulatedDisk::stall_jobs(Duration duration) {
  if (state_->open_files != nullptr) state_->open_files->stall_jobs(duration);
}

void SimulatedDisk::limit_operations(uint64_t operation_count) {
  if (state_->open_files != nullptr) state_->open_files->limit_operations(operation_count);
}

void SimulatedDisk::set_operation_hook(std::function<void()> hook) {
  state_->operation_hook = std::move(hook);
}

void SimulatedDisk::crash_process() {
  if (state_->open_files != nullptr) state_->open_files->crash();
}

void SimulatedDisk::lose_power() {
  crash_process();
  state_->directory.lose_power(state_->random);
}

void SimulatedDisk::restore_snapshot(const DiskSnapshot& snapshot) {
  crash_process();
  state_->directory = snapshot->copy_durably();
}

void SimulatedDisk::restore_mixed_snapshot(const DiskSnapshot& snapshot) {
  crash_process();
  SimulatedDirectory& directory = state_->directory;
  if (state_->random.draw_boolean(0.5))
    lose_writes(snapshot, state_->random.draw_element({"", "symbols-", "symbols-"}));
  // Most mixes of single files damage the log, so files of one kind are also taken together.
  const size_t prefix_length = state_->random.draw_element<size_t>({0, 0, 1, std::string::npos});
  std::map<std::string, bool> is_old_by_prefix;
  SimulatedDirectory::Entries all_entries = directory.entries;
  all_entries.insert(snapshot->entries.begin(), snapshot->entries.end());
  for (const auto& [name, inode] : all_entries) {
    const std::string prefix = name.starts_with("symbols-") ? name : name.substr(0, prefix_length);
    if (!is_old_by_prefix.try_emplace(prefix, state_->random.draw_boolean(0.5)).first->second) continue;
    directory.entries.erase(name);
    if (snapshot->entries.contains(name)) directory.entries[name] = snapshot->entries.at(name);
  }
  directory = directory.copy_durably();
}

void SimulatedDisk::lose_writes(const DiskSnapshot& snapshot, const std::string& name_prefix) {
  simulation::Random& random = state_->random;
  for (const auto& [name, inode] : state_->directory.entries) {
    if (!name.starts_with(name_prefix) || !snapshot->entries.contains(name)) continue;
    const auto run_sectors = random.draw_element<uint64_t>({1, 8, 64});
    inode->mix_sectors(*snapshot->entries.at(name), random, run_sectors,
                       random.draw_element({0.1, 0.5, 0.9}));
  }
}

void SimulatedDisk::make_block_unreadable(const std::string& name, uint64_t block_index) {
  state_->directory.entries.at(name)->unreadable_blocks.insert(block_index);
}

void SimulatedDisk::make_blocks_readable(const std::string& name) {
  state_->directory.entries.at(name)->unreadable_blocks.clear();
}

void SimulatedDisk::zero_block_on_device(const std::string& name, uint64_t block_index) {
  state_->directory.entries.at(name)->blocks_zeroed_on_device.insert(block_index);
}

void SimulatedDisk::wipe() {
  crash_process();
  state_->directory = {};
}

DiskSnapshot SimulatedDisk::take_snapshot() const {
  return std::make_shared<const SimulatedDirectory>(state_->directory.copy_durably());
}

bool SimulatedDisk::flip_random_bit(const std::string& name_prefix) {
  return damage_random_offset(*state_, name_prefix, [&](SimulatedInode& inode, uint64_t offset) {
    std::byte value{};
    inode.read(offset, {&value, 1});
    value ^= std::byte{1} << state_->random.draw_index(8);
    inode.corrupt_range(offset, {&value, 1});
  });
}

bool SimulatedDisk::zero_random_range(const std::string& name_prefix) {
  return damage_random_offset(*state_, name_prefix, [&](SimulatedInode& inode, uint64_t offset) {
    constexpr uint64_t kSectorBytes = SimulatedInode::kSectorBytes;
    inode.corrupt_range(offset - offset % kSectorBytes,
                        Buffer((1 + state_->random.draw_index(16)) * kSectorBytes));
  });
}

bool SimulatedDisk::truncate_random_file(const std::string& name_prefix) {
  return damage_random_offset(*state_, name_prefix, &SimulatedInode::corrupt_size);
}

bool SimulatedDisk::remove_random_file(const std::string& name_prefix) {
  const auto* file = draw_file(*state_, name_prefix);
  if (file == nullptr) return false;
  state_->directory.apply_change({.old_name = file->first});
  state_->directory.sync();
  return true;
}

std::vector<std::string> SimulatedDisk::list_files(const std::string& name_prefix) const {
  std::vector<std::string> names;
  for (const auto& [name, inode] : state_->directory.entries) {
    if (name.starts_with(name_prefix)) names.push_back(name);
  }
  return names;
}

uint64_t SimulatedDisk::get_file_bytes(const std::string& name_prefix) const {
  uint64_t file_bytes = 0;
  for (const std::string& name : list_files(name_prefix))
    file_bytes += state_->directory.entries.at(name)->get_size();
  return file_bytes;
}

uint64_t SimulatedDisk::get_used_bytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [name, inode] : state_->directory.entries) used_bytes += inode->get_used_bytes();
  return used_bytes;
}

uint64_t SimulatedDisk::get_allocated_bytes() const { return state_->directory.count_allocated_bytes(); }

uint64_t SimulatedDisk::get_device_read_count() const { return state_->device_read_count; }

uint64_t SimulatedDisk::get_sync_count() const { return state_->sync_count; }

}  // namespace batchstore
