#include <algorithm>
#include <deque>
#include <numeric>

#include "protocol/import_part_messages.h"
#include "tensor_file/backup_writer.h"
#include "tensor_file/batch_sizer.h"
#include "tensor_file/npy_format.h"
#include "tensor_file/output_file.h"
#include "tensor_file/safetensors_format.h"
#include "tensor_file/table_transfer.h"

namespace batchstore {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxLookupsInFlight = 4;
constexpr auto kProgressInterval = std::chrono::milliseconds(100);

struct Lookup {
  std::vector<int64_t> ids;
  Buffer rows;
  std::vector<uint64_t> versions;  // For a backup.
  Clock::time_point start_time;
  std::optional<Operation> operation;
};

// Keeps several lookups in flight while it writes the oldest.
class Exporter {
 public:
  Exporter(const Table& table, const ExportOptions& options) : table_(table), options_(options) {}
  Exporter(const Exporter&) = delete;
  Exporter& operator=(const Exporter&) = delete;
  ~Exporter() {
    for (const Lookup& lookup : lookups_) lookup.operation->cancel();
  }

  Status export_rows(const std::filesystem::path& path) {
    absl::Status status = options_.is_written_only ? open_backup(path) : open_matrix(path);
    while (status.ok() && written_row_count_ < row_count_) {
      if (lookups_.size() < kMaxLookupsInFlight && requested_row_count_ < row_count_) {
        status = start_lookup();
        continue;
      }
      if (!report_progress()) return {ErrorCode::kCancelled, "the export was cancelled"};
      const std::optional<Status> result = lookups_.front().operation->wait_for(kProgressInterval);
      if (result && !result->ok() && !(backup_ && result->code == ErrorCode::kUnwrittenRow)) return *result;
      if (result) status = write_oldest_lookup();
    }
    if (status.ok()) status = backup_ ? backup_->commit_file() : output_.commit_file();
    if (status.ok()) report_progress();
    return convert_file_status(status);
  }

 private:
  bool report_progress() const {
    return !options_.on_progress || options_.on_progress(written_row_count_, row_count_);
  }

  // Checks every id first, so that a bad one fails before any row is read.
  absl::Status open_ids() {
    if (options_.ids_path.empty()) return absl::OkStatus();
    BATCHSTORE_ASSIGN_OR_RETURN(ids_reader_, TensorReader::open_ids(options_.ids_path));
    row_count_ = ids_reader_->get_row_count();
    std::vector<int64_t> ids;
    for (uint64_t index = 0; index < row_count_; index += ids.size()) {
      ids.resize(std::min(BatchSizer::kMaxRows, row_count_ - index));
      BATCHSTORE_RETURN_IF_ERROR(ids_reader_->read_ids(index, ids, shape_.row_count));
    }
    return absl::OkStatus();
  }

  absl::Status open_backup(const std::filesystem::path& path) {
    if (find_format_by_extension(path) != FileFormat::kSafetensors) {
      return make_invalid_argument("{}: a backup of the written rows must be named .safetensors",
                                   path.string());
    }
    if (options_.format || !options_.tensor_name.empty() || !options_.ids_path.empty()) {
      return make_invalid_argument("--written-only excludes --raw, --tensor and --ids");
    }
    const ImportPart part = options_.part;
    BATCHSTORE_RETURN_IF_ERROR(validate_part(part));
    first_id_ = get_part_start(shape_.row_count, part.index, part.count);
    row_count_ = get_part_start(shape_.row_count, part.index + 1, part.count) - first_id_;
    return backup_.emplace(BackupHeader{shape_, table_.get_creation_id(), part}).open_file(path);
  }

  absl::Status open_matrix(const std::filesystem::path& path) {
    if (options_.part.index != 0 || options_.part.count != 1)
      return make_invalid_argument("--part requires --written-only");
    BATCHSTORE_RETURN_IF_ERROR(open_ids());
    BATCHSTORE_ASSIGN_OR_RETURN(const FileFormat format, choose_output_format(path, options_.format));
    std::string header;
    if (format == FileFormat::kSafetensors) {
      const std::string& name = options_.tensor_name.empty() ? table_.get_info().name : options_.tensor_name;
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

  absl::Status start_lookup() {
    Lookup lookup = std::move(unused_lookup_);
    lookup.ids.resize(std::min(sizer_.get_row_count(), row_count_ - requested_row_count_));
    lookup.rows.resize(lookup.ids.size() * get_row_bytes(shape_));
    if (backup_) lookup.versions.resize(lookup.ids.size());
    if (ids_reader_) {
      BATCHSTORE_RETURN_IF_ERROR(ids_reader_->read_ids(requested_row_count_, lookup.ids, shape_.row_count));
    } else {
      std::iota(lookup.ids.begin(), lookup.ids.end(), first_id_ + requested_row_count_);
    }
    requested_row_count_ += lookup.ids.size();
    lookup.start_time = Clock::now();
    lookup.operation = table_.get_async(lookup.ids, lookup.rows, {.versions = lookup.versions});
    lookups_.push_back(std::move(lookup));
    return absl::OkStatus();
  }

  absl::Status write_oldest_lookup() {
    unused_lookup_ = std::move(lookups_.front());
    lookups_.pop_front();
    const size_t row_count = unused_lookup_.ids.size();
    sizer_.record_completion(row_count, unused_lookup_.start_time);
    written_row_count_ += row_count;
    if (backup_)
      return backup_->append_rows(unused_lookup_.ids, unused_lookup_.rows, unused_lookup_.versions);
    return output_.append_bytes(unused_lookup_.rows);
  }

  const Table& table_;
  const ExportOptions& options_;
  const TableOptions& shape_ = table_.get_info().options;
  uint64_t first_id_ = 0;
  uint64_t row_count_ = shape_.row_count;
  uint64_t requested_row_count_ = 0;
  uint64_t written_row_count_ = 0;
  BatchSizer sizer_{get_row_bytes(shape_)};
  std::optional<TensorReader> ids_reader_;
  OutputFile output_;
  std::optional<BackupWriter> backup_;  // If set, output_ is unused.
  std::deque<Lookup> lookups_;
  Lookup unused_lookup_;  // Its buffers are reused by the next lookup.
};

}  // namespace

Status export_table(const Table& table, const std::filesystem::path& path, const ExportOptions& options) {
  if (Status status = table.refresh_info(); !status.ok()) return status;
  return Exporter(table, options).export_rows(path);
}

}  // namespace batchstore
