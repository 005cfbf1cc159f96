#include "storage/recovery.h"

#include <absl/algorithm/container.h>

#include "common/check.h"
#include "common/errors.h"
#include "storage/checkpoint_file.h"
#include "storage/file_names.h"

namespace batchstore::storage {
namespace {

bool is_content_file(const std::string& name) {
  return name == kCheckpointName || name == kNextCheckpointName || name.starts_with(kLogPrefix) ||
         name.starts_with(kSymbolsPrefix);
}

absl::Status add_file_name(const absl::Status& status, const std::string& name) {
  if (absl::IsNotFound(status))
    return absl::DataLossError(fmt::format("the store's file {} is missing", name));
  return absl::IsDataLoss(status)
             ? absl::DataLossError(fmt::format("{}: {}", name, std::string(status.message())))
             : status;
}

// Leaves only the marker kIncompleteName.
absl::Status remove_content(FileSystem& files) {
  BATCHSTORE_RETURN_IF_ERROR(files.open_file(kIncompleteName, OpenMode::kCreate).status());
  BATCHSTORE_RETURN_IF_ERROR(files.sync_directory());
  const absl::StatusOr<std::vector<std::string>> names = files.list_files();
  BATCHSTORE_RETURN_IF_ERROR(names.status());
  for (const std::string& name : *names) {
    if (is_content_file(name)) BATCHSTORE_RETURN_IF_ERROR(files.remove_file(name));
  }
  return absl::OkStatus();
}

absl::StatusOr<RecoveredStore> create_store(FileSystem& files, uint64_t salt) {
  BATCHSTORE_RETURN_IF_ERROR(remove_content(files));
  RecoveredStore store{.log_salt = salt};
  for (size_t index = 0; index < store.log_files.size(); ++index) {
    const absl::StatusOr<std::shared_ptr<File>> file =
        files.open_file(get_log_name(index), OpenMode::kCreate);
    BATCHSTORE_RETURN_IF_ERROR(file.ok() ? (*file)->write_durably(0, Buffer(kBlockBytes)) : file.status());
    store.log_files[index] = {*file, kBlockBytes};
  }
  // One rename both installs the checkpoint and removes the marker.
  absl::StatusOr<CheckpointWriter> writer =
      CheckpointWriter::create(files, kIncompleteName, {{.salt = salt}});
  BATCHSTORE_RETURN_IF_ERROR(writer.ok() ? writer->commit() : writer.status());
  return store;
}

class Replayer {
 public:
  Replayer(FileSystem& files, SymbolFiles& symbol_files, StoreObserver& observer, CheckpointWriter& writer,
           RecoveredStore& store)
      : files_(files), symbol_files_(symbol_files), observer_(observer), writer_(writer), store_(store) {}

  absl::Status replay_store() {
    const absl::StatusOr<LogPosition> log_start = replay_checkpoint();
    BATCHSTORE_RETURN_IF_ERROR(add_file_name(log_start.status(), kCheckpointName));
    BatchCursor cursor = log_start->cursor;
    for (const uint64_t generation : {log_start->generation, log_start->generation + 1}) {
      BATCHSTORE_RETURN_IF_ERROR(add_file_name(replay_log(generation, cursor), get_log_name(generation)));
    }
    BATCHSTORE_RETURN_IF_ERROR(rewrite_last_batch());
    BATCHSTORE_RETURN_IF_ERROR(symbol_files_.write_runs(last_batch_runs_));
    BATCHSTORE_RETURN_IF_ERROR(symbol_files_.sync_files());
    return finish_checkpoint();
  }

 private:
  struct BatchLocation {
    File* file = nullptr;
    uint64_t offset = 0;
    size_t payload_bytes = 0;
  };

  absl::StatusOr<LogPosition> replay_checkpoint() {
    const absl::StatusOr<std::shared_ptr<File>> file = files_.open_file(kCheckpointName, OpenMode::kExisting);
    BATCHSTORE_RETURN_IF_ERROR(file.status());
    return read_checkpoint(**file, [&](uint64_t, Bytes payload) { return replay_batch(payload); });
  }

  absl::Status replay_log(uint64_t generation, BatchCursor& cursor) {
    const absl::StatusOr<std::shared_ptr<File>> opened =
        files_.open_file(get_log_name(generation), OpenMode::kExisting);
    BATCHSTORE_RETURN_IF_ERROR(opened.status());
    File& file = **opened;
    BATCHSTORE_RETURN_IF_ERROR(file.sync());
    const absl::StatusOr<uint64_t> size = file.get_size();
    BATCHSTORE_RETURN_IF_ERROR(size.status());
    if (*size < kBlockBytes)
      return absl::DataLossError(fmt::format("the file was truncated to {} bytes", *size));
    store_.log_files[generation % 2] = {*opened, *size / kBlockBytes * kBlockBytes};
    const auto read_file = [&](uint64_t offset, MutableBytes output) { return file.read(offset, output); };
    return parse_batches(read_file, *size, 0, cursor, [&](uint64_t offset, Bytes payload) {
      // This batch proves that its predecessor is durable, so the predecessor's slots may be overwritten.
      BATCHSTORE_RETURN_IF_ERROR(symbol_files_.write_runs(std::exchange(last_batch_runs_, {})));
      last_batch_ = {&file, offset, payload.size()};
      return replay_batch(payload);
    });
  }

  absl::Status replay_batch(Bytes payload) {
    return parse_entries(payload, [&](const LogEntry& entry) {
      BATCHSTORE_RETURN_IF_ERROR(store_.index.apply_entry(entry));
      if (const auto* plain = std::get_if<RecordEntry>(&entry)) return replay_record(plain->record);
      const auto* write = std::get_if<WriteSymbolEntry>(&entry);
      if (write == nullptr) return absl::OkStatus();
      BATCHSTORE_PROBE("storage.replayed_symbol");
      const CreateTableEntry& table = store_.index.find_table(write->table)->get_definition();
      last_batch_runs_.push_back(make_slot_run(table, write->stripe, write->tag, write->symbol));
      return write->record.empty() ? absl::OkStatus() : replay_record(write->record);
    });
  }

  absl::Status replay_record(Bytes record) {
    observer_.replay_record(record);
    store_.record_bytes += record.size();
    return copy_entry(RecordEntry{record});
  }

  absl::Status copy_entry(const LogEntry& entry) {
    output_batch_.append_entry(entry);
    return output_batch_.is_full() ? writer_.write_batch(std::exchange(output_batch_, {})) : absl::OkStatus();
  }

  // If the last batch's sync failed, Linux may have marked its pages clean, so another sync would skip them.
  absl::Status rewrite_last_batch() const {
    if (last_batch_.file == nullptr) return absl::OkStatus();
    Buffer blocks(get_batch_bytes(last_batch_.payload_bytes));
    BATCHSTORE_RETURN_IF_ERROR(last_batch_.file->read(last_batch_.offset, blocks));
    return last_batch_.file->write_durably(last_batch_.offset, blocks);
  }

  absl::Status finish_checkpoint() {
    absl::Status status;
    for (const auto& [id, table] : store_.index.get_tables()) {
      table.emit_entries([&](const LogEntry& entry) { status.Update(copy_entry(entry)); });
    }
    BATCHSTORE_RETURN_IF_ERROR(status);
    BATCHSTORE_RETURN_IF_ERROR(writer_.write_batch(std::move(output_batch_)));
    return writer_.commit();
  }

  FileSystem& files_;
  SymbolFiles& symbol_files_;
  StoreObserver& observer_;
  CheckpointWriter& writer_;
  RecoveredStore& store_;
  Batch output_batch_;
  BatchLocation last_batch_;
  SlotRuns last_batch_runs_;
};

std::vector<std::string> find_orphan_files(std::vector<std::string> names, const StoreIndex& index) {
  absl::btree_set<std::string> table_prefixes;
  for (const auto& [id, table] : index.get_tables())
    table_prefixes.insert(get_table_prefix(table.get_instance()));
  std::erase_if(names, [&](const std::string& name) {
    return !name.starts_with(kSymbolsPrefix) || table_prefixes.contains(name.substr(0, name.rfind('-') + 1));
  });
  return names;
}

}  // namespace

absl::StatusOr<RecoveredStore> recover_store(FileSystem& files, SymbolFiles& symbol_files,
                                             StoreObserver& observer, uint64_t new_salt) {
  const absl::StatusOr<std::vector<std::string>> names = files.list_files();
  BATCHSTORE_RETURN_IF_ERROR(names.status());
  if (absl::c_linear_search(*names, kIncompleteName) || absl::c_none_of(*names, is_content_file)) {
    return create_store(files, new_salt);
  }
  // The crashed process may have renamed the checkpoint without syncing the directory.
  BATCHSTORE_RETURN_IF_ERROR(files.sync_directory());
  RecoveredStore store{.log_salt = new_salt};
  absl::StatusOr<CheckpointWriter> writer =
      CheckpointWriter::create(files, kNextCheckpointName, {{.salt = store.log_salt}});
  BATCHSTORE_RETURN_IF_ERROR(writer.status());
  BATCHSTORE_RETURN_IF_ERROR(Replayer(files, symbol_files, observer, *writer, store).replay_store());
  const absl::StatusOr<std::vector<std::string>> final_names = files.list_files();
  BATCHSTORE_RETURN_IF_ERROR(final_names.status());
  store.orphan_files = find_orphan_files(*final_names, store.index);
  return store;
}

absl::Status erase_store(FileSystem& files) {
  BATCHSTORE_RETURN_IF_ERROR(remove_content(files));
  BATCHSTORE_RETURN_IF_ERROR(files.sync_directory());
  BATCHSTORE_RETURN_IF_ERROR(files.remove_file(kIncompleteName));
  return files.sync_directory();
}

}  // namespace batchstore::storage
