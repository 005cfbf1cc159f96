#include <algorithm>
#include <deque>
#include <numeric>

#include "client/api/batch_sizer.h"
#include "protocol/import_part_messages.h"
#include "tensor_file/backup_ids.h"
#include "tensor_file/backup_writer.h"
#include "tensor_file/export_source.h"
#include "tensor_file/keyed_backup_export.h"
#include "tensor_file/npy_format.h"
#include "tensor_file/output_file.h"
#include "tensor_file/safetensors_format.h"
#include "tensor_file/table_transfer.h"

namespace batchstore {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxLookupsInFlight = 4;

struct Lookup {
  size_t source_index = 0;
  uint64_t end_row_count = 0;  // The progress once it is written. A backup counts the ids that it skips.
  std::vector<int64_t> ids;
  Buffer rows;
  std::vector<uint64_t> versions;  // For a backup.
  Buffer base_rows;
  std::vector<uint64_t> base_versions;  // Of those `ids` that the base snapshot has.
  Clock::time_point start_time;
  std::vector<Operation> operations;  // Those whose result has not been taken.
};

absl::Status validate_export_options(const std::filesystem::path& path, const ExportOptions& options) {
  if (!options.is_written_only) {
    if (options.part.index == 0 && options.part.count == 1 && options.base_snapshot.empty())
      return choose_output_format(path, options.format).status();
    return make_invalid_argument("--part and --since require --written-only");
  }
  if (find_format_by_extension(path) != FileFormat::kSafetensors) {
    return make_invalid_argument("{}: a backup of the written rows must be named .safetensors",
                                 path.string());
  }
  if (options.format || !options.tensor_name.empty() || !options.ids_path.empty()) {
    return make_invalid_argument("--written-only excludes --raw, --tensor and --ids");
  }
  if (!options.base_snapshot.empty() && !options.uses_snapshot)
    return make_invalid_argument("--since excludes --no-snapshot");
  return validate_part(options.part);
}

absl::Status validate_keyed_export(const std::string& name, const ExportOptions& options) {
  if (options.part.count != 1)
    return make_invalid_argument("table '{}' is keyed, so its backup has one part; omit --part", name);
  if (options.is_written_only || !options.ids_path.empty()) return absl::OkStatus();
  return make_invalid_argument(
      "table '{}' is keyed, and a plain matrix would lose its keys. Pass --written-only (written_only=True) "
      "for a backup, --ids for the rows of given keys, or export a .parquet file from Python",
      name);
}

size_t get_source_row_bytes(const SourceTable& source) {
  return get_row_bytes(source.table.get_info().options);
}

void start_base_lookup(const Table& base, Lookup& lookup) {
  const TableOptions& options = base.get_info().options;
  const std::span ids(lookup.ids.begin(),
                      std::ranges::lower_bound(lookup.ids, static_cast<int64_t>(options.row_count)));
  lookup.base_rows.resize(ids.size() * get_row_bytes(options));
  lookup.base_versions.resize(ids.size());
  lookup.operations.push_back(
      base.get_async(ids, lookup.base_rows, {.versions = lookup.base_versions, .is_background = true}));
}

// Gives version 0 to the rows that have not changed since the base snapshot.
void clear_unchanged_versions(Lookup& lookup) {
  for (size_t index = 0; index < lookup.base_versions.size(); ++index) {
    if (lookup.versions[index] == lookup.base_versions[index]) lookup.versions[index] = 0;
  }
  lookup.base_versions.clear();
}

// Keeps several lookups in flight while it writes the oldest.
class Exporter {
 public:
  Exporter(const std::vector<SourceTable>& sources, const std::string& table_name,
           const ExportOptions& options)
      : sources_(sources), table_name_(table_name), options_(options) {}
  Exporter(const Exporter&) = delete;
  Exporter& operator=(const Exporter&) = delete;
  ~Exporter() {
    for (const Lookup& lookup : lookups_) {
      for (const Operation& operation : lookup.operations) operation.cancel();
    }
  }

  Status export_rows(const std::filesystem::path& path) {
    absl::Status status = options_.is_written_only ? open_backup(path) : open_matrix(path);
    while (status.ok() && written_row_count_ < get_total_row_count()) {
      if (lookups_.size() < kMaxLookupsInFlight && requested_row_count_ < get_total_row_count()) {
        if (Status result = start_lookup(); !result.ok()) return result;
        continue;
      }
      if (!report_progress()) return {ErrorCode::kCancelled, "the export was cancelled"};
      std::vector<Operation>& operations = lookups_.front().operations;
      if (operations.empty()) {
        status = write_oldest_lookup();
        continue;
      }
      const std::optional<Status> result = operations.back().wait_for(kProgressInterval);
      if (result && !result->ok() && !(backup_ && result->code == ErrorCode::kUnwrittenRow)) return *result;
      if (result) operations.pop_back();
    }
    if (status.ok()) status = backup_ ? backup_->commit_file() : output_.commit_file();
    if (status.ok()) report_progress();
    return convert_file_status(status);
  }

 private:
  uint64_t get_total_row_count() const { return row_count_ * sources_.size(); }

  std::optional<uint64_t> get_id_limit() const {
    return shape_.key_type == KeyType::kRowId ? std::optional(shape_.row_count) : std::nullopt;
  }

  bool report_progress() const {
    return !options_.on_progress || options_.on_progress(written_row_count_, get_total_row_count());
  }

  // Checks every id first, so that a bad one fails before any row is read.
  absl::Status open_ids() {
    if (options_.ids_path.empty()) return absl::OkStatus();
    BATCHSTORE_ASSIGN_OR_RETURN(ids_reader_, TensorReader::open_ids(options_.ids_path));
    row_count_ = ids_reader_->get_row_count();
    std::vector<int64_t> ids;
    for (uint64_t index = 0; index < row_count_; index += ids.size()) {
      ids.resize(std::min(BatchSizer::kMaxRows, row_count_ - index));
      BATCHSTORE_RETURN_IF_ERROR(ids_reader_->read_ids(index, ids, get_id_limit()));
    }
    return absl::OkStatus();
  }

  absl::Status open_backup(const std::filesystem::path& path) {
    const ImportPart part = options_.part;
    first_id_ = get_part_start(shape_.row_count, part.index, part.count);
    row_count_ = get_part_start(shape_.row_count, part.index + 1, part.count) - first_id_;
    return backup_.emplace(make_backup_header(sources_, part)).open_file(path);
  }

  absl::Status open_matrix(const std::filesystem::path& path) {
    BATCHSTORE_RETURN_IF_ERROR(open_ids());
    BATCHSTORE_ASSIGN_OR_RETURN(const FileFormat format, choose_output_format(path, options_.format));
    std::string header;
    if (format == FileFormat::kSafetensors) {
      const std::string& name = options_.tensor_name.empty() ? table_name_ : options_.tensor_name;
      BATCHSTORE_ASSIGN_OR_RETURN(
          header, make_safetensors_header(name, shape_.data_type, row_count_, shape_.dimension));
    } else if (!options_.tensor_name.empty()) {
      return make_invalid_argument("--tensor applies to .safetensors files only");
    } else if (format == FileFormat::kNpy) {
      header = make_npy_header(shape_.data_type, row_count_, shape_.dimension);
    }
    BATCHSTORE_RETURN_IF_ERROR(output_.open_file(path));
    BATCHSTORE_RETURN_IF_ERROR(output_.check_free_space(header.size() + row_count_ * get_row_bytes(shape_)));
    return output_.append_bytes(std::as_bytes(std::span(header)));
  }

  // Fills in the ids, and advances requested_row_count_.
  Status choose_ids(Lookup& lookup) {
    const uint64_t first_index = requested_row_count_ % row_count_;
    if (backup_) {
      if (first_index == 0)
        backup_ids_.emplace(sources_[lookup.source_index], first_id_, first_id_ + row_count_);
      Status status = backup_ids_->take_ids(
          sizer_.get_row_count(), [&] { return report_progress(); }, lookup.ids);
      requested_row_count_ += backup_ids_->get_next_id() - first_id_ - first_index;
      return status;
    }
    lookup.ids.resize(std::min(sizer_.get_row_count(), row_count_ - first_index));
    requested_row_count_ += lookup.ids.size();
    if (ids_reader_)
      return convert_file_status(ids_reader_->read_ids(first_index, lookup.ids, get_id_limit()));
    std::iota(lookup.ids.begin(), lookup.ids.end(), first_index);
    return {};
  }

  Status start_lookup() {
    Lookup lookup = std::move(unused_lookup_);
    lookup.source_index = requested_row_count_ / row_count_;
    if (Status status = choose_ids(lookup); !status.ok()) return status;
    const SourceTable& source = sources_[lookup.source_index];
    lookup.end_row_count = requested_row_count_;
    lookup.rows.resize(lookup.ids.size() * get_source_row_bytes(source));
    if (backup_) lookup.versions.resize(lookup.ids.size());
    lookup.start_time = Clock::now();
    if (!lookup.ids.empty()) {
      lookup.operations.push_back(source.table.get_async(
          lookup.ids, lookup.rows, {.versions = lookup.versions, .is_background = true}));
      if (source.base) start_base_lookup(*source.base, lookup);
    }
    lookups_.push_back(std::move(lookup));
    return {};
  }

  absl::Status write_oldest_lookup() {
    unused_lookup_ = std::move(lookups_.front());
    lookups_.pop_front();
    sizer_.record_completion(unused_lookup_.ids.size(), unused_lookup_.start_time);
    written_row_count_ = unused_lookup_.end_row_count;
    clear_unchanged_versions(unused_lookup_);
    if (backup_)
      return backup_->append_rows(unused_lookup_.source_index, unused_lookup_.ids, unused_lookup_.rows,
                                  unused_lookup_.versions);
    return output_.append_bytes(unused_lookup_.rows);
  }

  const std::vector<SourceTable>& sources_;
  const std::string& table_name_;
  const ExportOptions& options_;
  const TableOptions& shape_ = sources_.front().table.get_info().options;
  uint64_t first_id_ = 0;
  uint64_t row_count_ = shape_.row_count;  // Per source.
  uint64_t requested_row_count_ = 0;
  uint64_t written_row_count_ = 0;
  BatchSizer sizer_{get_source_row_bytes(std::ranges::max(sources_, {}, get_source_row_bytes))};
  std::optional<TensorReader> ids_reader_;
  OutputFile output_;
  std::optional<BackupWriter> backup_;   // If set, output_ is unused.
  std::optional<BackupIds> backup_ids_;  // Of the source that is being requested.
  std::deque<Lookup> lookups_;
  Lookup unused_lookup_;  // Its buffers are reused by the next lookup.
};

}  // namespace

Status export_table(const Table& table, const std::filesystem::path& path, const ExportOptions& options) {
  const bool is_keyed = table.get_info().options.key_type != KeyType::kRowId;
  absl::Status validity = validate_export_options(path, options);
  if (is_keyed) validity.Update(validate_keyed_export(table.get_info().name, options));
  if (!validity.ok()) return convert_file_status(validity);
  ExportSource source(table, options);
  const Result<std::vector<SourceTable>> tables = source.open_tables();
  if (!tables.ok()) return tables.get_status();
  const std::string& name = table.get_info().name;
  Status status = is_keyed && options.is_written_only ? export_keyed_backup(*tables, path, options)
                                                      : Exporter(*tables, name, options).export_rows(path);
  if (status.code == ErrorCode::kNotFound)
    status.message =
        fmt::format("table '{}' or a snapshot of it was dropped during the export: {}", name, status.message);
  return status;
}

}  // namespace batchstore
