#include "tensor_file/backup_restore.h"

#include <numeric>
#include <thread>

#include "common/bytes.h"
#include "protocol/import_part_messages.h"
#include "protocol/row_values.h"
#include "tensor_file/backup_reader.h"
#include "tensor_file/batch_sizer.h"

namespace batchstore {
namespace {

using std::chrono::steady_clock;

// One row of the progress table.
struct PartProgress {
  uint64_t staging_id = 0;  // The creation id of the staging table that has these rows.
  uint64_t row_count = 0;
};

// Puts the rows into a staging table, which part 0 renames once the progress table shows every part complete.
// Both tables have names that every part and every later attempt derives, so an attempt resumes the last one.
class SparseRestore {
 public:
  SparseRestore(const Client& client, const std::string& name, BackupReader& backup,
                const ImportOptions& options)
      : client_(client),
        name_(name),
        backup_(backup),
        options_(options),
        staging_name_(fmt::format("restore-{:016x}",
                                  hash_bytes(std::as_bytes(std::span(name))) + backup.get_content_hash())),
        progress_name_(staging_name_ + "-progress") {}

  Result<Table> restore_table() {
    if (Status status = open_tables(); !status.ok()) return status;
    Status status = put_own_rows();
    if (status.ok()) status = wait_for_parts();
    if (status.ok() && options_.part.index == 0) status = client_.drop_table(progress_name_);
    if (status.ok() && options_.part.index == 0)
      status = client_.rename_table(staging_name_, name_, options_.if_exists);
    if (status.ok()) return client_.open_table(name_);
    status.message += fmt::format("; repeat the import to resume it, or drop the tables {} and {}",
                                  staging_name_, progress_name_);
    return status;
  }

 private:
  Status open_or_create_table(const std::string& name, const TableOptions& options,
                              std::optional<Table>& output) const {
    Result<Table> table = client_.create_table(name, options);
    if (table.get_status().code == ErrorCode::kAlreadyExists) table = client_.open_table(name);
    if (table.ok()) output = *table;
    return table.get_status();
  }

  Status open_tables() {
    Status status = client_.open_table(name_).get_status();
    if (status.ok() && options_.if_exists == IfExists::kFail) {
      return {ErrorCode::kAlreadyExists, fmt::format("table \"{}\" already exists", name_)};
    }
    if (!status.ok() && status.code != ErrorCode::kNotFound) return status;
    status = open_or_create_table(staging_name_, backup_.get_table_options(), staging_);
    if (status.ok())
      status = open_or_create_table(progress_name_, {options_.part.count, 2, DataType::kInt64}, progress_);
    if (!status.ok() || progress_->get_info().options.row_count == options_.part.count) return status;
    return {
        ErrorCode::kInvalidArgument,
        fmt::format(
            "an import of this backup was started with {} parts, not {}; to change that, drop the table {}",
            progress_->get_info().options.row_count, options_.part.count, progress_name_)};
  }

  uint64_t get_start_index(uint32_t part_index) const {
    return get_part_start(backup_.get_written_row_count(), part_index, options_.part.count);
  }

  Status put_own_rows() {
    const int64_t progress_id = options_.part.index;
    PartProgress progress;
    const MutableBytes progress_row = std::as_writable_bytes(std::span(&progress, 1));
    Status status = progress_->get({&progress_id, 1}, progress_row);
    if (progress.staging_id != staging_->get_creation_id()) progress = {staging_->get_creation_id()};
    BatchSizer sizer(get_row_bytes(backup_.get_table_options()));
    while (status.ok()) {
      status = progress_->put({&progress_id, 1}, progress_row);
      const uint64_t index = get_start_index(options_.part.index) + progress.row_count;
      const size_t row_count =
          std::min(sizer.get_row_count(), get_start_index(options_.part.index + 1) - index);
      if (!status.ok() || row_count == 0) break;
      if (steady_clock::now() >= next_poll_time_) status = poll_progress();
      const steady_clock::time_point start_time = steady_clock::now();
      if (status.ok()) status = put_rows(index, row_count);
      sizer.record_completion(row_count, start_time);
      progress.row_count += row_count;
    }
    return status;
  }

  // Writes only unwritten rows, so a process that was paused until after the restore overwrites no update.
  Status put_rows(uint64_t first_index, size_t row_count) {
    const size_t row_bytes = get_row_bytes(backup_.get_table_options());
    Buffer rows(row_count * row_bytes);
    std::vector<int64_t> ids;
    for (size_t index = 0; index < row_count; ++index) {
      const auto id =
          backup_.read_row(first_index + index, MutableBytes(rows).subspan(index * row_bytes, row_bytes));
      if (!id.ok()) return convert_file_status(id.status());
      ids.push_back(static_cast<int64_t>(*id));
    }
    std::vector<Operation> writes;
    for (const int64_t id : ids) {
      const Bytes row = Bytes(rows).subspan(writes.size() * row_bytes, row_bytes);
      writes.push_back(staging_->compare_and_set_async(id, 0, row));
    }
    Status result;
    for (const Operation& write : writes) {
      if (Status status = write.wait(); result.ok() && status.code != ErrorCode::kVersionMismatch)
        result = std::move(status);
    }
    return result;
  }

  Status poll_progress() {
    const uint32_t part_count = options_.part.count;
    // Bounds the load at 100 polls/s over all parts.
    next_poll_time_ = steady_clock::now() + part_count * std::chrono::milliseconds(10);
    std::vector<int64_t> ids(part_count);
    std::iota(ids.begin(), ids.end(), 0);
    std::vector<PartProgress> parts(part_count);
    if (Status status = progress_->get(ids, std::as_writable_bytes(std::span(parts))); !status.ok())
      return status;
    std::erase_if(parts,
                  [&](const PartProgress& part) { return part.staging_id != staging_->get_creation_id(); });
    uint64_t row_count = 0;
    for (const PartProgress& part : parts) row_count += part.row_count;
    if (row_count != restored_row_count_ || parts.size() != started_part_count_)
      progress_time_ = steady_clock::now();
    restored_row_count_ = row_count;
    started_part_count_ = parts.size();
    if (!options_.on_progress || options_.on_progress(row_count, backup_.get_written_row_count())) return {};
    return {ErrorCode::kCancelled, fmt::format("the import of table '{}' was cancelled", name_)};
  }

  bool is_table_published() const {
    const Result<Table> table = client_.open_table(name_);
    return table.ok() && table->get_creation_id() == staging_->get_creation_id();
  }

  // Part 0 waits for all rows. The others wait until it has dropped the progress table and renamed the other.
  Status wait_for_parts() {
    for (progress_time_ = steady_clock::now();
         steady_clock::now() - progress_time_ < client_.get_options().timeout;
         std::this_thread::sleep_until(next_poll_time_)) {
      Status status = poll_progress();
      if (status.code == ErrorCode::kNotFound && options_.part.index != 0) {
        if (is_table_published()) return {};
      } else if (!status.ok() || (options_.part.index == 0 && started_part_count_ == options_.part.count &&
                                  restored_row_count_ == backup_.get_written_row_count())) {
        return status;
      }
    }
    return {
        ErrorCode::kTimeout,
        fmt::format("timed out importing table '{}': no other part made progress, and {} of {} have started",
                    name_, started_part_count_, options_.part.count)};
  }

  const Client& client_;
  const std::string& name_;
  BackupReader& backup_;
  const ImportOptions& options_;
  std::string staging_name_;
  std::string progress_name_;
  std::optional<Table> staging_;
  std::optional<Table> progress_;
  uint64_t restored_row_count_ = 0;  // By all parts.
  size_t started_part_count_ = 0;
  steady_clock::time_point progress_time_;
  steady_clock::time_point next_poll_time_;
};

}  // namespace

Result<Table> restore_backup(const Client& client, const std::string& name,
                             std::span<const std::filesystem::path> paths, const ImportOptions& options) {
  BackupReader backup;
  absl::Status status = backup.open_files(paths);
  if (status.ok()) status = validate_table(name, backup.get_table_options());
  if (options.selection.data_type || options.selection.raw_dimension != 0) {
    status.Update(make_invalid_argument("a backup records its dtype and shape; omit --dtype and --shape"));
  }
  status.Update(validate_part(options.part));
  if (!status.ok()) return convert_file_status(status);
  const uint64_t row_count = backup.get_written_row_count();
  if (row_count != backup.get_table_options().row_count)
    return SparseRestore(client, name, backup, options).restore_table();
  const RowSource source{
      .read_row = [&](uint64_t id,
                      MutableBytes row) { return convert_file_status(backup.read_row(id, row).status()); },
      .on_progress =
          [&](uint64_t sent_count) {
            return !options.on_progress || options.on_progress(sent_count, row_count);
          },
      .is_thread_safe = true,
      .source_id = backup.get_content_hash()};
  return client.import_table(name, backup.get_table_options(), source, options.part, options.if_exists);
}

}  // namespace batchstore
