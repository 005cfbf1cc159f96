#include "storage/recovery.h"

#include <spdlog/spdlog.h>

#include "common/check.h"
#include "common/errors.h"
#include "storage/checkpoint_file.h"
#include "storage/file_names.h"
#include "storage/replay.h"

namespace batchstore::storage {
namespace {

RecoveredStore make_empty_store(const StoreDirectory& directory, const StoreOptions& options) {
  return {directory, std::make_unique<SymbolFiles>(directory, options.max_open_files)};
}

std::vector<std::string> find_orphan_files(std::vector<std::string> names, const StoreIndex& index) {
  absl::btree_set<std::string> table_prefixes;
  for (const auto& [id, table] : index.get_tables())
    table_prefixes.insert(get_table_prefix(table.get_instance()));
  std::erase_if(names, [&](const std::string& name) {
    return !name.starts_with(kSymbolsPrefix) || table_prefixes.contains(name.substr(0, name.rfind('-') + 1));
  });
  return names;
}

// The checkpoint first says that no log follows it, so that a crash may leave the log files in any state.
// Each step is idempotent.
void plan_new_log(RecoveredStore& store, CapturedState state, const std::string& temporary_name) {
  const StoreDirectory directory = store.directory;
  SymbolFiles* symbol_files = store.symbol_files.get();
  const LogStart log_start = store.log_start;
  const auto checkpoint_file = std::make_shared<std::shared_ptr<File>>();
  store.remaining_steps.emplace_back([symbol_files, symbols = store.unwritten_symbols] {
    BATCHSTORE_RETURN_IF_ERROR(symbol_files->write_logged_batch(*symbols));
    return symbol_files->sync_files();
  });
  store.remaining_steps.emplace_back([=, state = std::move(state), size = store.checkpoint_size]() mutable {
    BATCHSTORE_ASSIGN_OR_RETURN(
        *size, write_checkpoint(directory, temporary_name, state, symbol_files->get_deferred_writes(),
                                {log_start.position}, *checkpoint_file));
    return absl::OkStatus();
  });
  store.remaining_steps.emplace_back(
      [=] { return install_checkpoint(directory, temporary_name, *checkpoint_file); });
  store.remaining_steps.emplace_back([=, log_files = store.log_files]() mutable {
    for (size_t index = 0; index < log_files.size(); ++index) {
      BATCHSTORE_RETURN_IF_ERROR(reset_log_file(log_files[index], {log_start.position.cursor.salt, index, 0},
                                                directory.get_reserve()));
    }
    return enable_log(directory, **checkpoint_file, log_start);
  });
}

absl::Status start_new_log(RecoveredStore& store, StoreObserver& observer, const std::string& temporary_name,
                           uint64_t salt) {
  const StoreDirectory& directory = store.directory;
  for (size_t index = 0; index < store.log_files.size(); ++index) {
    LogFile& log = store.log_files[index];
    BATCHSTORE_ASSIGN_OR_RETURN(log.file, directory.open_file(get_log_name(index), OpenMode::kCreate));
    log.durable_bytes = kEmptyLogBytes;
  }
  store.log_start = {{.cursor = {.salt = salt}}, store.log_files[0].file->get_sector_bytes()};
  plan_new_log(store, capture_state(observer, store.index), temporary_name);
  for (; !store.remaining_steps.empty(); store.remaining_steps.pop_front()) {
    const absl::Status status = store.remaining_steps.front()();
    // A new store has nothing to serve meanwhile.
    if (absl::IsResourceExhausted(status) && temporary_name != kIncompleteName) break;
    BATCHSTORE_RETURN_IF_ERROR(status);
  }
  BATCHSTORE_ASSIGN_OR_RETURN(std::vector<std::string> names, directory.list_files());
  store.orphan_files = find_orphan_files(std::move(names), store.index);
  return absl::OkStatus();
}

// Fails with NotFound if the store has no content.
absl::Status replay_into_observer(RecoveredStore& store, StoreObserver& observer) {
  BATCHSTORE_ASSIGN_OR_RETURN(const bool has_content, store.directory.has_content());
  if (!has_content) return absl::NotFoundError("the store has no content");
  observer.begin_replay();
  const absl::Status status =
      replay_records(store.directory, [&](Bytes record) { observer.replay_record(record); });
  BATCHSTORE_RETURN_IF_ERROR(observer.check_replayed_records());
  BATCHSTORE_RETURN_IF_ERROR(status);
  BATCHSTORE_ASSIGN_OR_RETURN(*store.unwritten_symbols,
                              replay_store(store.directory, *store.symbol_files, store.index));
  return absl::OkStatus();
}

// Returns whether the readable records of the store in `directory` leave `observer` with pending bytes.
bool has_pending_records(const StoreDirectory& directory, StoreObserver& observer) {
  if (!directory.has_content().value_or(false)) return false;
  observer.begin_replay();
  replay_records(directory, [&](Bytes record) { observer.replay_record(record); }).IgnoreError();
  return observer.get_pending_bytes() != 0;
}

}  // namespace

absl::StatusOr<RecoveredStore> recover_store(FileSystem& files, SpaceReserve& reserve,
                                             StoreObserver& observer, const StoreOptions& options,
                                             uint64_t new_salt) {
  // The crashed process may have renamed a checkpoint without syncing the directory.
  BATCHSTORE_RETURN_IF_ERROR(files.sync_directory());
  BATCHSTORE_ASSIGN_OR_RETURN(const std::vector<uint32_t> numbers, StoreDirectory::list_store_numbers(files));
  const bool has_pending_replacement =
      numbers.size() > 1 && has_pending_records({files, reserve, numbers.back()}, observer);
  uint32_t new_number = 0;
  // The oldest intact store wins, because a complete replacement would have erased it.
  for (const uint32_t number : numbers) {
    RecoveredStore store = make_empty_store({files, reserve, number}, options);
    absl::Status status = replay_into_observer(store, observer);
    if (status.ok()) {
      BATCHSTORE_RETURN_IF_ERROR(start_new_log(store, observer, kNextCheckpointName, new_salt));
      store.has_other_stores = numbers.size() > 1;
      store.has_pending_replacement = has_pending_replacement && number != numbers.back();
      return store;
    }
    if (absl::IsNotFound(status)) continue;
    if (!absl::IsDataLoss(status) || !options.replaces_damaged_store) return status;
    BATCHSTORE_PROBE("storage.damaged_store_kept");
    spdlog::error(
        "the store is damaged: {}. Its files are kept until a replacement is complete; "
        "to use it again, restore the damaged file and restart the server",
        std::string(status.message()));
    new_number = number + 1;
  }
  RecoveredStore store = make_empty_store({files, reserve, new_number}, options);
  observer.begin_replay();
  BATCHSTORE_RETURN_IF_ERROR(store.directory.remove_content());
  // One rename both installs the checkpoint and removes the marker.
  BATCHSTORE_RETURN_IF_ERROR(start_new_log(store, observer, kIncompleteName, new_salt));
  store.has_other_stores =
      std::ranges::any_of(numbers, [&](uint32_t number) { return number != new_number; });
  return store;
}

}  // namespace batchstore::storage
