#include "tensor_file/keyed_backup_export.h"

#include <algorithm>

#include "client/api/batch_sizer.h"
#include "tensor_file/backup_writer.h"

namespace batchstore {
namespace {

class KeyedExporter {
 public:
  KeyedExporter(const std::vector<SourceTable>& sources, const ExportOptions& options)
      : sources_(sources), options_(options), writer_(make_backup_header(sources, options.part)) {}

  Status export_rows(const std::filesystem::path& path) {
    Status status = convert_file_status(writer_.open_file(path));
    for (size_t index = 0; status.ok() && index < sources_.size(); ++index) status = export_section(index);
    if (status.ok()) status = convert_file_status(writer_.commit_file());
    if (status.ok() && options_.on_progress) options_.on_progress(row_count_, row_count_);
    return status;
  }

 private:
  Status export_section(size_t section_index) {
    const SourceTable& rows = sources_.front();
    const ScanOptions scan_options{.base = sources_[section_index].base ? rows.base : std::nullopt};
    for (std::optional<uint64_t> cursor = 0; cursor;) {
      if (Status status = report_progress(); !status.ok()) return status;
      Result<ScanBatch> batch = rows.table.scan(*cursor, scan_options);
      if (!batch.ok()) return batch.get_status();
      Status status = section_index == 0 ? convert_file_status(writer_.append_batch(*batch))
                                         : append_states(section_index, batch->keys);
      if (!status.ok()) return status;
      row_count_ += batch->keys.size();
      cursor = batch->next_cursor;
    }
    return {};
  }

  Status append_states(size_t section_index, std::span<const int64_t> keys) {
    const SourceTable& state = sources_[section_index];
    const size_t row_bytes = get_row_bytes(state.table.get_info().options);
    for (BatchSizer sizer(row_bytes); !keys.empty();) {
      const std::span ids = keys.first(std::min(keys.size(), sizer.get_row_count()));
      keys = keys.subspan(ids.size());
      Buffer rows(ids.size() * row_bytes);
      std::vector<uint64_t> versions(ids.size());
      const auto start_time = std::chrono::steady_clock::now();
      Status status = report_progress();
      if (status.ok()) status = state.table.get(ids, rows, {.versions = versions, .is_background = true});
      sizer.record_completion(ids.size(), start_time);
      // The zeros of a key that was deleted and created again must hide the state that the base has for it.
      if (state.base) std::ranges::fill(versions, 1);
      if (status.ok()) status = convert_file_status(writer_.append_rows(section_index, ids, rows, versions));
      if (!status.ok()) return status;
    }
    return {};
  }

  Status report_progress() const {
    const uint64_t expected_count = sources_.front().table.get_info().options.row_count * sources_.size();
    if (!options_.on_progress || options_.on_progress(row_count_, std::max(expected_count, row_count_ + 1)))
      return {};
    return {ErrorCode::kCancelled, "the export was cancelled"};
  }

  const std::vector<SourceTable>& sources_;
  const ExportOptions& options_;
  BackupWriter writer_;
  uint64_t row_count_ = 0;
};

}  // namespace

Status export_keyed_backup(const std::vector<SourceTable>& sources, const std::filesystem::path& path,
                           const ExportOptions& options) {
  return KeyedExporter(sources, options).export_rows(path);
}

}  // namespace batchstore
