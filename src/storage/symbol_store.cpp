#include "storage/symbol_store.h"

#include "common/check.h"
#include "common/errors.h"
#include "storage/checkpointer.h"
#include "storage/file_names.h"
#include "storage/recovery.h"
#include "storage/symbol_reader.h"

namespace batchstore {
namespace storage {
namespace {

constexpr uint64_t kMaxFlushBytes = uint64_t{1} << 20U;

class FileSymbolStore final : public SymbolStore {
 public:
  FileSymbolStore(FileSystem& files, Runtime& runtime, StoreObserver& observer, const StoreOptions& options,
                  std::unique_ptr<SymbolFiles> symbol_files, SymbolCache cache, RecoveredStore recovered)
      : files_(files),
        runtime_(runtime),
        observer_(observer),
        symbol_files_(std::move(symbol_files)),
        cache_(std::move(cache)),
        index_(std::move(recovered.index)),
        log_(files, runtime, std::move(recovered.log_files), recovered.log_salt, get_failure_handler()),
        buffer_(files, runtime, *symbol_files_, log_,
                std::min(options.checkpoint_log_bytes / 4, kMaxFlushBytes), get_failure_handler()),
        reader_(files, *symbol_files_, index_, log_, buffer_, cache_, options.hit_rate_window_reads),
        checkpointer_({files, runtime, observer, index_, *symbol_files_, log_, buffer_},
                      options.checkpoint_log_bytes, recovered.record_bytes) {
    for (std::string& name : recovered.orphan_files) remove_files_later(std::move(name));
  }

  ~FileSymbolStore() override { files_.cancel_jobs(); }

  void create_table(const TableShape& shape) override {
    if (index_.find_table(shape.id) == nullptr)
      commit_entry(CreateTableEntry{shape, runtime_.generate_random()});
  }

  void drop_table(TableId table) override {
    if (index_.find_table(table) == nullptr) return;
    std::string name_prefix = get_table_prefix(get_table(table).get_instance());
    commit_entry(DropTableEntry{table});
    reader_.forget_last_slot();
    cache_.erase_table(table);
    remove_files_later(std::move(name_prefix));
  }

  std::vector<TableId> list_tables() const override {
    std::vector<TableId> ids;
    for (const auto& [id, table] : index_.get_tables()) ids.push_back(id);
    return ids;
  }

  void append_record(Bytes record) override { commit_entry(RecordEntry{record}); }

  void sync(Callback on_durable) override { log_.sync(std::move(on_durable)); }

  void read_symbol(TableId table, StripeId stripe, ReadMode mode, SymbolCallback on_symbol) override {
    reader_.read_symbol(table, stripe, mode, std::move(on_symbol));
  }

  void prefetch_cached_symbol(TableId table, StripeId stripe) const override {
    cache_.prefetch_symbol(table, stripe);
  }

  Bytes find_cached_symbol(TableId table, StripeId stripe, ReadMode mode) override {
    return reader_.find_cached_symbol(table, stripe, mode);
  }

  void write_symbol(TableId table_id, StripeId stripe, uint64_t tag, Bytes symbol, Bytes record) override {
    TableIndex& table = get_table(table_id);
    commit_entry(
        WriteSymbolEntry{table_id, stripe, reader_.take_old_tag(table, stripe), tag, symbol, record});
    buffer_.add_logged_slot(make_slot_run(table.get_definition(), stripe, tag, symbol));
    cache_.update_symbol(table_id, stripe, tag, symbol);
  }

  void import_symbols(TableId table_id, StripeId first_stripe, std::span<const uint64_t> tags, Bytes symbols,
                      Callback on_written) override {
    TableIndex& table = get_table(table_id);
    const TableShape& shape = table.get_shape();
    const size_t first_index = table.get_index_in_bucket(first_stripe);
    BATCHSTORE_CHECK(first_index + tags.size() <= shape.bucket_stripes &&
                     first_stripe + tags.size() <= shape.stripe_count);
    BATCHSTORE_CHECK(symbols.size() == tags.size() * shape.symbol_bytes);
    const StripeSet present = table.get_summary(table.get_bucket(first_stripe)).present;
    // The arguments may alias the reader's buffers, which write_symbol reuses.
    const std::vector<uint64_t> new_tags(tags.begin(), tags.end());
    for (size_t start = 0; start < new_tags.size();) {
      const size_t absent_count =
          std::min(present.find_next(first_index + start) - first_index, new_tags.size()) - start;
      const size_t count = std::max<size_t>(absent_count, 1);
      const Bytes run_symbols = symbols.subspan(start * shape.symbol_bytes, count * shape.symbol_bytes);
      if (absent_count == 0) {
        write_symbol(table_id, first_stripe + start, new_tags[start], run_symbols, {});
      } else {
        import_absent_symbols(table, first_stripe + start, std::span(new_tags).subspan(start, count),
                              run_symbols);
      }
      start += count;
    }
    buffer_.wait_for_imports(std::move(on_written));
  }

  void sync_imports(TableId /*table*/, Callback on_durable) override {
    checkpointer_.sync_imports(std::move(on_durable));
  }

  uint64_t get_bucket_digest(TableId table_id, uint64_t bucket) const override {
    const TableIndex* table = index_.find_table(table_id);
    return table == nullptr ? 0 : table->get_summary(bucket).digest;
  }

  bool has_damaged_tags(TableId table_id, uint64_t bucket) const override {
    const TableIndex* table = index_.find_table(table_id);
    return table != nullptr && table->get_tagged_stripes(bucket) != table->get_summary(bucket).present;
  }

  void read_bucket_tags(TableId table, uint64_t bucket, TagsCallback on_tags) override {
    reader_.read_bucket_tags(table, bucket, std::move(on_tags));
  }

  std::optional<StripeId> find_next_symbol(TableId table_id, StripeId stripe) const override {
    const TableIndex* table = index_.find_table(table_id);
    return table == nullptr ? std::nullopt : table->find_next_symbol(stripe);
  }

  uint64_t get_symbol_count() const override {
    uint64_t symbol_count = 0;
    for (const auto& [id, table] : index_.get_tables()) symbol_count += table.get_symbol_count();
    return symbol_count;
  }

  uint64_t get_table_symbol_count(TableId table_id) const override {
    const TableIndex* table = index_.find_table(table_id);
    return table == nullptr ? 0 : table->get_symbol_count();
  }

  uint64_t get_buffered_bytes() const override {
    return log_.get_buffered_bytes() + buffer_.get_buffered_bytes();
  }

 private:
  TableIndex& get_table(TableId table_id) {
    TableIndex* table = index_.find_table(table_id);
    BATCHSTORE_CHECK(table != nullptr);
    return *table;
  }

  void commit_entry(const LogEntry& entry) {
    BATCHSTORE_CHECK(index_.apply_entry(entry).ok());
    log_.append_entry(entry);
    if (!has_failed_) checkpointer_.schedule_if_due();
  }

  void import_absent_symbols(TableIndex& table, StripeId first_stripe, std::span<const uint64_t> tags,
                             Bytes symbols) {
    table.add_symbols(first_stripe, tags);
    buffer_.add_imported_slots(table.get_definition(), first_stripe, tags, symbols);
    checkpointer_.count_imported_bytes(symbols.size());
  }

  void remove_files_later(std::string name_prefix) {
    buffer_.run_after_flush(
        [this, name_prefix = std::move(name_prefix)] { return symbol_files_->remove_files(name_prefix); },
        [] {});
  }

  FailureHandler get_failure_handler() {
    return [this](const absl::Status& cause) {
      if (std::exchange(has_failed_, true)) return;
      BATCHSTORE_PROBE("storage.store_failure");
      log_.stop();
      buffer_.stop();
      observer_.on_store_failure(cause);
    };
  }

  FileSystem& files_;
  Runtime& runtime_;
  StoreObserver& observer_;
  std::unique_ptr<SymbolFiles> symbol_files_;
  SymbolCache cache_;
  StoreIndex index_;
  WriteAheadLog log_;
  WriteBuffer buffer_;
  SymbolReader reader_;
  Checkpointer checkpointer_;
  bool has_failed_ = false;
};

}  // namespace
}  // namespace storage

absl::StatusOr<std::unique_ptr<SymbolStore>> SymbolStore::open(FileSystem& files, Runtime& runtime,
                                                               StoreObserver& observer,
                                                               const StoreOptions& options) {
  if (options.max_open_files == 0) return absl::InvalidArgumentError("max_open_files must be at least 1");
  if (options.hit_rate_window_reads == 0)
    return absl::InvalidArgumentError("hit_rate_window_reads must be at least 1");
  BATCHSTORE_ASSIGN_OR_RETURN(storage::SymbolCache cache, storage::SymbolCache::create(options.cache_bytes));
  auto symbol_files = std::make_unique<storage::SymbolFiles>(files, options.max_open_files);
  absl::StatusOr<storage::RecoveredStore> recovered =
      storage::recover_store(files, *symbol_files, observer, runtime.generate_random());
  BATCHSTORE_RETURN_IF_ERROR(recovered.status());
  return std::make_unique<storage::FileSymbolStore>(
      files, runtime, observer, options, std::move(symbol_files), std::move(cache), *std::move(recovered));
}

absl::Status SymbolStore::erase(FileSystem& files) { return storage::erase_store(files); }

}  // namespace batchstore
