#include "storage/store_directory.h"

#include <absl/algorithm/container.h>
#include <absl/strings/numbers.h>

#include <set>

#include "common/errors.h"
#include "storage/file_names.h"

namespace batchstore::storage {
namespace {

constexpr std::string_view kNumberPrefix = ".store";

}  // namespace

std::optional<uint32_t> parse_store_number(const std::string& full_name) {
  const std::string name = full_name.substr(0, full_name.find('.'));
  if (name != kCheckpointName && name != kNextCheckpointName && name != kIncompleteName &&
      name != kNextLogName && name != get_log_name(0) && name != get_log_name(1) &&
      !name.starts_with(kSymbolsPrefix)) {
    return std::nullopt;
  }
  const std::string suffix = full_name.substr(name.size());
  if (suffix.empty()) return 0;
  uint32_t number = 0;
  const bool is_valid = suffix.starts_with(kNumberPrefix) &&
                        absl::SimpleAtoi(suffix.substr(kNumberPrefix.size()), &number) && number != 0 &&
                        suffix == fmt::format("{}{}", kNumberPrefix, number);
  return is_valid ? std::optional(number) : std::nullopt;
}

absl::StatusOr<std::vector<uint32_t>> StoreDirectory::list_store_numbers(FileSystem& files) {
  BATCHSTORE_ASSIGN_OR_RETURN(const std::vector<std::string> full_names, files.list_files());
  std::set<uint32_t> numbers;
  for (const std::string& full_name : full_names) {
    if (const std::optional<uint32_t> number = parse_store_number(full_name)) numbers.insert(*number);
  }
  return std::vector(numbers.begin(), numbers.end());
}

std::string StoreDirectory::get_full_name(const std::string& name) const {
  return store_number_ == 0 ? name : fmt::format("{}{}{}", name, kNumberPrefix, store_number_);
}

absl::StatusOr<std::shared_ptr<File>> StoreDirectory::open_file(const std::string& name,
                                                                OpenMode mode) const {
  if (mode == OpenMode::kExisting) return files_->open_file(get_full_name(name), mode);
  absl::StatusOr<std::shared_ptr<File>> file;
  BATCHSTORE_RETURN_IF_ERROR(reserve_->run_with_reserve([&] {
    file = files_->open_file(get_full_name(name), mode);
    return file.status();
  }));
  return file;
}

absl::StatusOr<std::vector<std::string>> StoreDirectory::list_files() const {
  BATCHSTORE_ASSIGN_OR_RETURN(const std::vector<std::string> full_names, files_->list_files());
  std::vector<std::string> names;
  for (const std::string& full_name : full_names) {
    if (parse_store_number(full_name) == store_number_)
      names.push_back(full_name.substr(0, full_name.find('.')));
  }
  return names;
}

absl::Status StoreDirectory::rename_file(const std::string& old_name, const std::string& new_name) const {
  return reserve_->run_with_reserve(
      [&] { return files_->rename_file(get_full_name(old_name), get_full_name(new_name)); });
}

absl::Status StoreDirectory::remove_file(const std::string& name) const {
  const absl::Status status = files_->remove_file(get_full_name(name));
  return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

absl::Status StoreDirectory::write_file(File& file, uint64_t offset, Bytes data) const {
  return reserve_->run_with_reserve([&] { return file.write(offset, data); });
}

absl::StatusOr<bool> StoreDirectory::has_content() const {
  BATCHSTORE_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_files());
  return !names.empty() && !absl::c_linear_search(names, kIncompleteName);
}

absl::Status StoreDirectory::remove_content() const {
  BATCHSTORE_RETURN_IF_ERROR(open_file(kIncompleteName, OpenMode::kCreate).status());
  BATCHSTORE_RETURN_IF_ERROR(sync_directory());
  BATCHSTORE_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_files());
  for (const std::string& name : names) {
    if (name != kIncompleteName) BATCHSTORE_RETURN_IF_ERROR(remove_file(name));
  }
  return absl::OkStatus();
}

absl::Status StoreDirectory::erase_other_stores() const {
  BATCHSTORE_ASSIGN_OR_RETURN(const std::vector<uint32_t> numbers, list_store_numbers(*files_));
  for (const uint32_t number : numbers) {
    if (number == store_number_) continue;
    const StoreDirectory other(*files_, *reserve_, number);
    BATCHSTORE_RETURN_IF_ERROR(other.remove_content());
    BATCHSTORE_RETURN_IF_ERROR(sync_directory());
    BATCHSTORE_RETURN_IF_ERROR(other.remove_file(kIncompleteName));
  }
  return sync_directory();
}

}  // namespace batchstore::storage
