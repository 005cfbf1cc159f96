#include "tensor_file/backup_restore.h"

#include <numeric>
#include <set>
#include <thread>

#include "client/api/batch_sizer.h"
#include "client/api/catalog_access.h"
#include "client/api/deadline_scope.h"
#include "client/api/replacement_lease.h"
#include "common/bytes.h"
#include "protocol/import_part_messages.h"
#include "protocol/row_values.h"
#include "tensor_file/backup_reader.h"

namespace batchstore {
namespace {

using std::chrono::steady_clock;

// One row of the progress table.
struct PartProgress {
  uint64_t staging_id = 0;  // The creation id of the staging table that has these rows.
  uint64_t row_count = 0;
};

Result<Table> import_backup_rows(const Client& client, const std::string& name, Backup& backup,
                                 const ImportOptions& options) {
  const std::span<const int64_t> keys = backup.keys.get_keys();
  const uint64_t row_count = backup.is_keyed() ? keys.size() : backup.options.row_count;
  const auto read_row = [&](uint64_t index, MutableBytes row) {
    const uint64_t id = backup.is_keyed() ? static_cast<uint64_t>(keys[index]) : index;
    return convert_file_status(backup.get_rows().find_row(id, row).status());
  };
  const auto report_progress = [&](uint64_t sent_count) {
    return !options.on_progress || options.on_progress(std::min(sent_count, row_count), row_count);
  };
  const RowSource source{.read_row = read_row,
                         .on_progress = report_progress,
                         .is_thread_safe = true,
                         .source_id = backup.content_hash,
                         .keys = keys,
                         .write_times = backup.keys.get_write_times()};
  return client.import_table(name, backup.options, source, options.part, options.if_exists, options.pool);
}

// Puts the rows and optimizer states into a staging table, which part 0 renames once the progress table shows
// every part complete. Both tables have names that every part and every later attempt derives, so an attempt
// resumes the last one. All attempts put the same values, and the rename ends their puts, so a process that
// was paused until after it overwrites no update.
class StagedRestore {
 public:
  StagedRestore(const Client& client, const std::string& name, Backup& backup, const ImportOptions& options)
      : client_(client),
        name_(name),
        backup_(backup),
        options_(options),
        staging_name_(
            fmt::format("restore-{:016x}", hash_bytes(std::as_bytes(std::span(name))) + backup.content_hash)),
        progress_name_(staging_name_ + "-progress") {
    for (auto& [optimizer, rows] : backup.sections) {
      // A row with an optimizer state is written, so the table's entries cover those of the states.
      if ((optimizer == OptimizerKind::kSgd) == is_importable_) continue;
      id_sources_.push_back(&rows);
      entry_count_ += rows.count_entries();
    }
  }

  Result<Table> restore_table() {
    if (Status status = open_tables(); !status.ok()) return status;
    Status status = open_sections();
    if (status.ok()) status = put_own_rows();
    if (status.ok()) status = wait_for_parts();
    if (status.ok() && options_.part.index == 0) status = publish_table();
    if (status.code == ErrorCode::kNotFound) publication_ = find_publication();
    if (publication_) {
      status = wait_for_publication(*publication_);
      if (!status.ok()) return status;
    }
    if (status.ok()) {
      std::ignore = staging_->refresh_info();  // For the new name. The import has succeeded in any case.
      return *staging_;
    }
    status.message += fmt::format("; repeat the import to resume it, or drop the tables {} and {}",
                                  staging_name_, progress_name_);
    return status;
  }

 private:
  // Names the tables by identity, since a later attempt may have created others with their names.
  Status publish_table() const {
    const Client::State& client = client_.get_state();
    Status status = check_name();  // A refused rename must not cost the progress.
    if (!status.ok()) return status;
    status =
        client::update_catalog(client, DropTable{*progress_->get_state().binding->get_spec()}).get_status();
    if (!status.ok()) return status;
    const RenameTables command{{{*staging_->get_state().binding->get_spec(), name_}},
                               options_.if_exists == IfExists::kReplace};
    return client::update_catalog(client, command).get_status();
  }

  Status check_name() const {
    const Result<std::vector<TableSpec>> tables = client::update_catalog(client_.get_state(), ListTables{});
    if (!tables.ok()) return tables.get_status();
    if (options_.if_exists == IfExists::kFail && std::ranges::count(*tables, name_, &TableSpec::name) != 0) {
      const Status refusal{ErrorCode::kAlreadyExists, fmt::format("table \"{}\" already exists", name_)};
      return client::confirm_refusal(client_.get_state(), refusal, {name_});
    }
    const std::optional<std::string> conflict = describe_replacement_conflict(*tables, name_);
    return conflict ? Status{ErrorCode::kInvalidArgument, *conflict} : Status{};
  }

  Status open_or_create_table(const std::string& name, const TableOptions& options,
                              std::optional<Table>& output) const {
    Result<Table> table = client_.create_table(name, options, options_.pool);
    if (table.get_status().code == ErrorCode::kAlreadyExists) table = client_.open_table(name);
    if (table.ok()) output = *table;
    return table.get_status();
  }

  Status open_staging_table() {
    if (!is_importable_) return open_or_create_table(staging_name_, backup_.options, staging_);
    Result<Table> table = client_.open_table(staging_name_);
    if (table.get_status().code == ErrorCode::kNotFound)
      table = import_backup_rows(client_, staging_name_, backup_, options_);
    if (table.ok()) staging_ = *table;
    return table.get_status();
  }

  // The handles in targets_ do not follow a migration.
  bool has_staging_table_moved() {
    return staging_->refresh_info().ok() && staging_->get_state().binding->get_spec()->id != target_id_;
  }

  Status open_sections() {
    targets_.clear();
    target_id_ = staging_->get_state().binding->get_spec()->id;
    for (const auto& [optimizer, rows] : backup_.sections) {
      const Result<Table> table =
          optimizer == OptimizerKind::kSgd ? *staging_ : staging_->open_optimizer_state(optimizer);
      if (!table.ok()) return table.get_status();
      max_row_bytes_ = std::max<size_t>(max_row_bytes_, get_row_bytes(table->get_info().options));
      if (optimizer != OptimizerKind::kSgd || !is_importable_)
        targets_.emplace(optimizer, client::bind_to_current_name(*table));
    }
    // Opening a state reads the catalog, so the handles have the name from after a concurrent rename.
    if (staging_->get_info().name == staging_name_) return {};
    return {ErrorCode::kNotFound, fmt::format("another import has renamed table '{}'", staging_name_)};
  }

  Status open_tables() {
    Status status = check_name();
    if (status.ok() && options_.if_exists == IfExists::kReplace && options_.part.index == 0)
      status = replacement_lease_.mark_table(name_, options_.pool);
    if (status.ok()) status = open_staging_table();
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
    return get_part_start(entry_count_, part_index, options_.part.count);
  }

  Status put_own_rows() {
    const int64_t progress_id = options_.part.index;
    PartProgress progress;
    const MutableBytes progress_row = std::as_writable_bytes(std::span(&progress, 1));
    uint64_t version = 0;
    const auto load_progress = [&] {
      return progress_->get({&progress_id, 1}, progress_row, {.versions = {&version, 1}});
    };
    // On a mismatch, another attempt has written the row, or a cold copy has discarded the rows that it
    // counts.
    const auto store_progress = [&] {
      const uint64_t expected_version = version;
      Status status = progress_->compare_and_set(progress_id, expected_version, progress_row,
                                                 {.versions = {&version, 1}});
      if (status.code != ErrorCode::kVersionMismatch && status.code != ErrorCode::kOutcomeUnknown)
        return status;
      Status load_status = load_progress();
      return load_status.ok() && version == expected_version ? status : load_status;
    };
    Status status = load_progress();
    // A cold copy from before this attempt must not have `version`.
    if (status.ok() && version != 0) status = store_progress();
    BatchSizer sizer(max_row_bytes_);
    while (status.ok()) {
      if (progress.staging_id != staging_->get_creation_id()) {
        progress = {staging_->get_creation_id()};
        status = store_progress();
        continue;
      }
      const uint64_t index = get_start_index(options_.part.index) + progress.row_count;
      const size_t row_count =
          std::min(sizer.get_row_count(), get_start_index(options_.part.index + 1) - index);
      if (row_count == 0) break;
      if (steady_clock::now() >= next_poll_time_) status = poll_progress();
      const steady_clock::time_point start_time = steady_clock::now();
      if (status.ok()) status = put_rows(index, row_count);
      if (status.code == ErrorCode::kNotFound && has_staging_table_moved()) {
        status = open_sections();
        continue;
      }
      sizer.record_completion(row_count, start_time);
      progress.row_count += row_count;
      if (status.ok()) status = store_progress();
    }
    return status;
  }

  absl::StatusOr<uint64_t> read_id(uint64_t index) {
    auto source = id_sources_.begin();
    for (; index >= (*source)->count_entries(); ++source) index -= (*source)->count_entries();
    return (*source)->read_id(index);
  }

  Status put_rows(uint64_t first_index, size_t row_count) {
    std::set<uint64_t> entry_ids;
    for (size_t index = 0; index < row_count; ++index) {
      const absl::StatusOr<uint64_t> id = read_id(first_index + index);
      if (!id.ok()) return convert_file_status(id.status());
      if (!backup_.is_keyed() || backup_.keys.contains(*id)) entry_ids.insert(*id);
    }
    for (const auto& [optimizer, table] : targets_) {
      Buffer row(get_row_bytes(table.get_info().options));
      Buffer rows;
      std::vector<int64_t> ids;
      for (const uint64_t id : entry_ids) {
        const absl::StatusOr<bool> is_found = backup_.sections.at(optimizer).find_row(id, row);
        if (!is_found.ok()) return convert_file_status(is_found.status());
        if (!*is_found) continue;
        ids.push_back(static_cast<int64_t>(id));
        rows.insert(rows.end(), row.begin(), row.end());
      }
      if (Status status = table.put(ids, rows); !status.ok()) return status;
    }
    return {};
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
    if (!options_.on_progress || options_.on_progress(row_count, entry_count_)) return {};
    return {ErrorCode::kCancelled, fmt::format("the import of table '{}' was cancelled", name_)};
  }

  // Returns the version of a catalog in which the staging table has its final name, if a listing shows one.
  std::optional<CatalogVersion> find_publication() const {
    const Client::State& client = client_.get_state();
    const Result<CatalogReply> listing = client::submit_command(client, ListTables{}, client.options.timeout);
    const auto is_renamed = [&](const TableSpec& table) {
      return table.name == name_ && table.get_origin_id() == staging_->get_creation_id();
    };
    if (!listing.ok() || std::ranges::none_of(listing->catalog.tables, is_renamed)) return std::nullopt;
    return listing->catalog.get_version();
  }

  Status wait_for_publication(const CatalogVersion& version) const {
    const client::DeadlineScope deadline_scope(client_.get_options().timeout);
    const PoolId pool = staging_->get_state().binding->get_spec()->pool;
    Status status = client::wait_for_all_groups(client_.get_state(), version, {pool}, {name_}).get_status();
    if (status.ok() || status.code == ErrorCode::kCancelled) return status;
    return {ErrorCode::kOutcomeUnknown,
            fmt::format("table '{}' was imported, but that may not have reached all groups: {}", name_,
                        status.message)};
  }

  // Part 0 waits for all rows. The others wait until it has dropped the progress table and renamed the other.
  Status wait_for_parts() {
    for (progress_time_ = steady_clock::now();
         steady_clock::now() - progress_time_ < client_.get_options().timeout;
         std::this_thread::sleep_until(next_poll_time_)) {
      Status status = poll_progress();
      if (status.code == ErrorCode::kNotFound && options_.part.index != 0) {
        publication_ = find_publication();
        if (publication_) return {};
      } else if (!status.ok() || (options_.part.index == 0 && started_part_count_ == options_.part.count &&
                                  restored_row_count_ == entry_count_)) {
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
  Backup& backup_;
  const ImportOptions& options_;
  client::ReplacementLease replacement_lease_{client_.get_state()};
  std::string staging_name_;
  std::string progress_name_;
  std::optional<Table> staging_;
  std::optional<Table> progress_;
  std::optional<CatalogVersion> publication_;  // Set if another process has renamed the staging table.
  const bool is_importable_ = backup_.is_importable();  // The rows are imported in bulk.
  std::vector<BackupRows*> id_sources_;                 // The parts share the entries of these.
  uint64_t entry_count_ = 0;
  std::map<OptimizerKind, Table>
      targets_;            // The table precedes its states, since putting a state writes the row.
  TableId target_id_ = 0;  // The staging table's, before targets_ was filled.
  size_t max_row_bytes_ = 0;
  uint64_t restored_row_count_ = 0;  // By all parts.
  size_t started_part_count_ = 0;
  steady_clock::time_point progress_time_;
  steady_clock::time_point next_poll_time_;
};

}  // namespace

Result<Table> restore_backup(const Client& client, const std::string& name,
                             std::span<const std::filesystem::path> paths, const ImportOptions& options) {
  Backup backup;
  absl::Status status = open_backup_files(paths, backup);
  if (status.ok()) status = validate_table(name, backup.options);
  if (options.selection.data_type || options.selection.dimension != 0) {
    status.Update(make_invalid_argument("a backup records its dtype and shape; omit --dtype and --shape"));
  }
  if (!options.keys_path.empty() || options.table_options != TableOptions{}) {
    status.Update(
        make_invalid_argument("a backup records its keys and options; omit --keys and --unwritten-rows"));
  }
  status.Update(validate_part(options.part));
  if (!status.ok()) return convert_file_status(status);
  if (backup.sections.size() == 1 && backup.is_importable())
    return import_backup_rows(client, name, backup, options);
  return StagedRestore(client, name, backup, options).restore_table();
}

}  // namespace batchstore
