#include "storage/replay.h"

#include "common/check.h"
#include "common/errors.h"
#include "storage/checkpoint_file.h"
#include "storage/file_names.h"
#include "storage/unreadable_blocks.h"

namespace batchstore::storage {
namespace {

class Replayer {
 public:
  // Writes nothing if `symbol_files` is null.
  Replayer(const StoreDirectory& directory, SymbolFiles* symbol_files, StoreIndex& index,
           absl::FunctionRef<void(Bytes)> replay_record)
      : directory_(directory), symbol_files_(symbol_files), index_(index), replay_record_(replay_record) {}

  absl::Status replay_files() {
    const absl::StatusOr<CheckpointInfo> checkpoint =
        read_checkpoint(directory_, [&](uint64_t, Bytes payload) { return replay_batch(payload); });
    BATCHSTORE_RETURN_IF_ERROR(add_file_name(checkpoint.status(), kCheckpointName));
    BATCHSTORE_RETURN_IF_ERROR(find_missing_files());
    LogPosition position = checkpoint->log_start.position;
    checkpoint_generation_ = position.generation;
    for (int count = 0; count < 2 && checkpoint->log_start.batch_alignment != 0;
         ++count, ++position.generation) {
      BATCHSTORE_RETURN_IF_ERROR(
          add_file_name(replay_log(*checkpoint, position), get_log_name(position.generation)));
    }
    for (const auto& [id, table] :
         index_.get_tables()) {  // The log may have dropped a table whose files are missing.
      const auto missing = missing_files_.find(table.get_instance());
      if (missing != missing_files_.end()) return add_file_name(absl::NotFoundError(""), missing->second);
    }
    if (symbol_files_ == nullptr) return absl::OkStatus();
    BATCHSTORE_RETURN_IF_ERROR(rewrite_last_batch());
    return write_replayed_symbols();
  }

  LoggedBatch take_unwritten_symbols() { return std::move(last_batch_writes_); }

 private:
  struct BatchLocation {
    std::shared_ptr<File> file;
    uint64_t offset = 0;
    size_t size = 0;
  };

  absl::Status add_file_name(const absl::Status& status, const std::string& name) const {
    const std::string full_name = directory_.get_full_name(name);
    if (absl::IsNotFound(status))
      return absl::DataLossError(fmt::format("the file {} is missing", full_name));
    return absl::IsDataLoss(status) || absl::IsFailedPrecondition(status)
               ? add_error_context(full_name, status)
               : status;
  }

  // A checkpoint is written after the files of its symbols are durable.
  absl::Status find_missing_files() {
    BATCHSTORE_ASSIGN_OR_RETURN(const std::vector<std::string> names, directory_.list_files());
    existing_names_ = {names.begin(), names.end()};
    for (const auto& [id, table] : index_.get_tables()) {
      for (const InstanceKey& segment : table.list_segments()) require_segment(segment);
    }
    return absl::OkStatus();
  }

  void require_segment(const InstanceKey& segment) {
    if (!required_segments_.insert(segment).second) return;
    const std::string name = get_segment_name(segment.first, segment.second);
    if (!existing_names_.contains(name)) missing_files_.emplace(segment.first, name);
  }

  absl::Status replay_log(const CheckpointInfo& checkpoint, LogPosition& position) {
    BATCHSTORE_ASSIGN_OR_RETURN(const std::shared_ptr<File> file,
                                directory_.open_file(get_log_name(position.generation), OpenMode::kExisting));
    BATCHSTORE_RETURN_IF_ERROR(file->sync());
    BatchRange range{.alignment = checkpoint.log_start.batch_alignment};
    BATCHSTORE_ASSIGN_OR_RETURN(range.file_bytes, file->get_size());
    if (range.file_bytes < (checkpoint.format_version == 1 ? kBlockBytes : kEmptyLogBytes))
      return absl::DataLossError(fmt::format("the file was truncated to {} bytes", range.file_bytes));
    if (checkpoint.format_version > 1) {
      Buffer header(kLogHeaderBytes);
      BATCHSTORE_RETURN_IF_ERROR(read_and_confirm_errors(directory_, *file, 0, header));
      BATCHSTORE_ASSIGN_OR_RETURN(const LogHeader fields, check_log_header(header, position.generation % 2,
                                                                           checkpoint.log_start.position));
      range.was_erased = fields.min_generation + 1 >= position.generation;
      range.first_offset = kLogHeaderBytes;
    }
    const auto read_file = [&](uint64_t offset, MutableBytes output) {
      return read_and_confirm_errors(directory_, *file, offset, output);
    };
    return parse_batches(read_file, range, position.cursor, [&](uint64_t offset, Bytes payload) {
      // This batch proves that its predecessor is durable, so the predecessor's slots may be overwritten.
      BATCHSTORE_RETURN_IF_ERROR(write_replayed_symbols());
      last_batch_ = {file, offset, get_batch_bytes(payload.size(), range.alignment)};
      return replay_batch(payload);
    });
  }

  // Once the disk is full, all further symbols accumulate in last_batch_writes_.
  absl::Status write_replayed_symbols() {
    if (symbol_files_ == nullptr || lacks_space_) return absl::OkStatus();
    const absl::Status status = symbol_files_->write_logged_batch(last_batch_writes_);
    if (status.ok()) last_batch_writes_ = {};
    lacks_space_ = absl::IsResourceExhausted(status);
    return lacks_space_ ? absl::OkStatus() : status;
  }

  absl::Status replay_batch(Bytes payload) {
    return parse_entries(payload, [&](const LogEntry& entry) {
      const std::optional<LogEntry> upgraded = index_.upgrade_entry(entry);
      return replay_entry(upgraded ? *upgraded : entry);
    });
  }

  absl::Status replay_entry(const LogEntry& entry) {
    BATCHSTORE_RETURN_IF_ERROR(index_.apply_entry(entry));
    if (const auto* plain = std::get_if<RecordEntry>(&entry)) {
      replay_record_(plain->record);
    } else if (const auto* move = std::get_if<MovePageEntry>(&entry)) {
      if (const TableIndex* table = find_intact_table(move->table))
        last_batch_writes_.add_page(table->make_moved_page(*move));
    } else if (const auto* write = std::get_if<WriteSymbolEntry>(&entry)) {
      BATCHSTORE_PROBE("storage.replayed_symbol");
      if (const TableIndex* table = find_intact_table(write->table))
        last_batch_writes_.add_slot(table->make_slot_address(*write),
                                    {write->index_entry.tag, write->symbol, write->is_original});
      if (!write->record.empty()) replay_record_(write->record);
    } else if (const auto* map = std::get_if<MapSymbolEntry>(&entry)) {
      if (map->symbol.empty()) {  // The file of a staged symbol is durable before its entry.
        const CreateTableEntry& definition = index_.find_table(map->table)->get_definition();
        require_segment(locate_mapped_slot(definition, map->mapped.slot).segment);
      } else if (const TableIndex* table = find_intact_table(map->table)) {
        last_batch_writes_.add_slot(table->make_slot_address(*map), {map->mapped.tag, map->symbol});
      }
      if (!map->record.empty()) replay_record_(map->record);
    } else if (const auto* deferred = std::get_if<DeferredWriteEntry>(&entry)) {
      if (symbol_files_ != nullptr)
        return symbol_files_->replay_deferred_write(
            {{deferred->instance, deferred->segment}, deferred->offset}, deferred->content);
    } else if (const auto* required = std::get_if<RequireCheckpointEntry>(&entry)) {
      if (required->generation > checkpoint_generation_ &&
          required->generation != RequireCheckpointEntry::kIgnoredGeneration) {
        return absl::DataLossError(fmt::format("the log needs a checkpoint of generation {}, but found {}",
                                               required->generation, checkpoint_generation_));
      }
    }
    return absl::OkStatus();
  }

  // Returns nullptr if nothing is written, or if a file of the table is missing, because a write would create
  // a file of that name.
  const TableIndex* find_intact_table(TableId table_id) const {
    const TableIndex* table = index_.find_table(table_id);
    return symbol_files_ == nullptr || missing_files_.contains(table->get_instance()) ? nullptr : table;
  }

  // If the last batch's sync failed, Linux may have marked its pages clean, so a sync alone would skip them.
  absl::Status rewrite_last_batch() const {
    if (last_batch_.file == nullptr) return absl::OkStatus();
    Buffer batch(last_batch_.size);
    BATCHSTORE_RETURN_IF_ERROR(
        read_and_confirm_errors(directory_, *last_batch_.file, last_batch_.offset, batch));
    BATCHSTORE_RETURN_IF_ERROR(directory_.write_file(*last_batch_.file, last_batch_.offset, batch));
    return last_batch_.file->sync();
  }

  const StoreDirectory& directory_;
  SymbolFiles* symbol_files_;
  StoreIndex& index_;
  absl::FunctionRef<void(Bytes)> replay_record_;
  absl::btree_set<std::string> existing_names_;  // Before the log is replayed.
  absl::btree_set<InstanceKey> required_segments_;
  absl::btree_map<uint64_t, std::string> missing_files_;  // One name for each table instance.
  uint64_t checkpoint_generation_ = 0;
  BatchLocation last_batch_;
  LoggedBatch last_batch_writes_;
  bool lacks_space_ = false;
};

}  // namespace

absl::Status replay_records(const StoreDirectory& directory, absl::FunctionRef<void(Bytes)> replay_record) {
  StoreIndex index;
  return Replayer(directory, nullptr, index, replay_record).replay_files();
}

absl::StatusOr<LoggedBatch> replay_store(const StoreDirectory& directory, SymbolFiles& symbol_files,
                                         StoreIndex& index) {
  const auto ignore_record = [](Bytes) {};
  Replayer replayer(directory, &symbol_files, index, ignore_record);
  BATCHSTORE_RETURN_IF_ERROR(replayer.replay_files());
  return replayer.take_unwritten_symbols();
}

}  // namespace batchstore::storage
