#include "storage/symbol_store.h"

#include <spdlog/spdlog.h>

#include "common/check.h"
#include "common/errors.h"
#include "storage/file_names.h"
#include "storage/range_reader.h"
#include "storage/recovery.h"
#include "storage/scrub_positions.h"
#include "storage/space_monitor.h"
#include "storage/staged_writes.h"
#include "storage/symbol_reader.h"
#include "storage/symbol_writer.h"

namespace batchstore {
namespace storage {
namespace {

constexpr Duration kFileCheckInterval = std::chrono::seconds(1);
constexpr Duration kIdleFileCheckInterval = std::chrono::seconds(10);

class FileSymbolStore final : public SymbolStore {
 public:
  FileSymbolStore(FileSystem& files, Runtime& runtime, StoreObserver& observer, const StoreOptions& options,
                  std::unique_ptr<SpaceReserve> reserve, ClockCache symbol_cache, ClockCache index_cache,
                  RecoveredStore recovered)
      : files_(files),
        reserve_(std::move(reserve)),
        symbol_files_(std::move(recovered.symbol_files)),
        cache_(std::move(symbol_cache)),
        index_(std::move(recovered.index)),
        log_(files, runtime, recovered.directory, std::move(recovered.log_files), recovered.log_start,
             get_failure_handler()),
        buffer_(files, runtime, *symbol_files_, log_,
                std::min<uint64_t>(options.checkpoint_log_bytes / 4, kFullBatchBytes), get_failure_handler()),
        parts_{recovered.directory, runtime, observer, index_, *symbol_files_, log_, buffer_},
        reads_(files, *symbol_files_, index_, buffer_),
        pages_(*symbol_files_, buffer_, reads_, std::move(index_cache)),
        reader_(files, *symbol_files_, index_, buffer_, reads_, pages_, cache_,
                options.hit_rate_window_reads),
        range_reader_(files, *symbol_files_, index_, reads_, pages_),
        checkpointer_(parts_, options.checkpoint_log_bytes, *recovered.checkpoint_size),
        space_(parts_, checkpointer_),
        writer_(index_, log_, buffer_, pages_, cache_, checkpointer_, space_, options),
        staged_(parts_, writer_),
        scrub_positions_(files, parts_),
        merges_added_buckets_(options.merges_added_buckets),
        has_other_stores_(recovered.has_other_stores),
        had_pending_replacement_(recovered.has_pending_replacement) {
    if (!recovered.remaining_steps.empty()) finish_open_later(recovered);
    for (std::string& name : recovered.orphan_files) remove_files_later(std::move(name));
  }

  ~FileSymbolStore() override { files_.cancel_jobs(); }

  absl::Status measure_space() { return space_.initialize(); }

  bool has_other_stores() const override { return has_other_stores_; }
  bool had_pending_replacement() const override { return had_pending_replacement_; }

  void erase_other_stores() override {
    has_other_stores_ = false;
    buffer_.run_after_flush([this] { return parts_.directory.erase_other_stores(); },
                            [this] { space_.start_measurement(); });
  }

  void create_table(const TableShape& shape) override {
    if (index_.find_table(shape.id) == nullptr)
      writer_.create_table({shape, parts_.runtime.generate_random()});
    writer_.set_hints(shape);
  }

  void drop_table(TableId table_id) override {
    if (index_.find_table(table_id) == nullptr) return;
    std::vector<std::string> name_prefixes = list_name_prefixes(table_id);
    writer_.drop_table(table_id);
    for (std::string& name_prefix : name_prefixes) remove_files_later(std::move(name_prefix));
  }

  void discard_table(TableId table_id) override {
    for (std::string& name_prefix : list_name_prefixes(table_id))
      discarded_prefixes_.insert(std::move(name_prefix));
    drop_table(table_id);
  }

  std::vector<TableId> list_tables() const override {
    std::vector<TableId> ids;
    for (const auto& [id, table] : index_.get_tables()) {
      if (id < kExtensionFlag) ids.push_back(id);
    }
    return ids;
  }

  void append_record(size_t record_bytes, RecordEncoder encode_record) override {
    log_.append_record(record_bytes, encode_record);
    checkpointer_.record_change();
  }

  void sync(Callback on_durable) override {
    schedule_file_check(kFileCheckInterval);
    log_.sync(std::move(on_durable));
  }

  void flush(Callback on_written) override {
    schedule_file_check({});
    log_.seal_entries();
    buffer_.run_after_flush(&absl::OkStatus, std::move(on_written));
  }

  void read_symbol(TableId table, StripeId stripe, ReadMode mode, SymbolCallback on_symbol) override {
    if (mode == ReadMode::kFromDevice) schedule_file_check(kFileCheckInterval);
    reader_.read_symbol(index_.resolve_stripe(table, stripe), stripe, mode, std::move(on_symbol));
  }

  void read_symbol_range(TableId table, StripeId first, StripeId end,
                         SymbolRangeCallback on_symbols) override {
    range_reader_.read_range(get_table(table), first, end, std::move(on_symbols));
  }

  void prefetch_cached_symbol(TableId table, StripeId stripe) const override {
    cache_.prefetch_value(index_.resolve_stripe(table, stripe), stripe);
  }

  Bytes find_cached_symbol(TableId table, StripeId stripe, ReadMode mode) override {
    return reader_.find_cached_symbol(index_.resolve_stripe(table, stripe), stripe, mode);
  }

  MemoryPin pin_cached_symbol(Bytes symbol) override { return cache_.pin_value(symbol); }

  uint64_t get_failed_read_count() const override { return reads_.get_failed_read_count(); }

  void lose_tags(TableId table, uint64_t bucket) override {
    const StoredBucket stored = resolve_bucket(table, bucket);
    BATCHSTORE_CHECK(stored.table != nullptr);
    writer_.lose_tags(stored.table->get_shape().id, stored.bucket);
  }

  bool write_symbol(TableId table_id, StripeId stripe, uint64_t tag, Bytes symbol, Bytes record) override {
    const TableIndex& table = get_table(resolve_written_stripe(table_id, stripe));
    return staged_.write_symbol(table_id, table, stripe, tag, symbol, record);
  }

  bool prepare_write(TableId table_id, StripeId stripe) override {
    const TableIndex& table = get_table(index_.resolve_stripe(table_id, stripe));
    const uint64_t bucket = table.get_bucket(stripe);
    return table.prefetch_mapped_slot(stripe) || table.get_tagged_stripes(bucket).empty() ||
           pages_.try_load_page(table, bucket).has_value();
  }

  bool stage_symbol(TableId table_id, StripeId stripe, uint64_t tag, Bytes symbol) override {
    return staged_.stage_symbol(table_id, get_table(resolve_written_stripe(table_id, stripe)), stripe, tag,
                                symbol);
  }

  void write_staged_symbols(StagedSymbolCallback on_symbol) override {
    staged_.write_staged_symbols(std::move(on_symbol));
  }

  bool start_neighbor_read() override { return staged_.start_neighbor_read(); }

  void lose_symbol(TableId table, StripeId stripe) override {
    staged_.record_write(table, stripe);
    writer_.commit_entry(LoseSymbolEntry{resolve_written_stripe(table, stripe), stripe});
  }

  void import_symbols(TableId table_id, StripeId first_stripe, std::span<const uint64_t> tags, Bytes symbols,
                      Callback on_written) override {
    TableIndex& table = get_table(table_id);
    for (size_t index = 0; index < tags.size(); ++index) staged_.record_write(table_id, first_stripe + index);
    writer_.import_symbols(table, first_stripe, tags, symbols);
    buffer_.wait_for_imports(std::move(on_written));
  }

  void sync_imports(TableId /*table*/, Callback on_durable) override {
    checkpointer_.sync_imports(std::move(on_durable));
  }

  BucketContent get_bucket_content(TableId table_id, uint64_t bucket) const override {
    const StoredBucket stored = resolve_bucket(table_id, bucket);
    BATCHSTORE_CHECK(stored.table != nullptr);
    const BucketSummary& summary = stored.table->get_summary(stored.bucket);
    const uint32_t bucket_stripes = index_.find_table(table_id)->get_shape().bucket_stripes;
    BucketContent content;
    if (stored.table->get_shape().id != table_id) {
      const size_t offset = stored.table->get_index_in_bucket(bucket * bucket_stripes);
      summary.present.expand_set().visit_members([&](size_t index) {
        if (index >= offset && index < offset + bucket_stripes) content.present.insert(index - offset);
      });
      return content;
    }
    content.present = summary.present.expand_set();
    if (summary.is_packed()) return content;
    content.sequential = stored.table->get_tagged_stripes(bucket);
    content.accepts_imports =
        !merges_added_buckets_ || !index_.plan_extension(table_id, bucket * bucket_stripes);
    return content;
  }

  PageStripes get_page_stripes(TableId table_id, StripeId stripe) const override {
    const TableIndex* table = index_.find_table(index_.resolve_stripe(table_id, stripe));
    BATCHSTORE_CHECK(table != nullptr);
    const TableShape& shape = table->get_shape();
    const StripeId first = table->get_bucket(stripe) * shape.bucket_stripes;
    return {shape.id == table_id ? first : std::max(first, shape.stripe_count), first + shape.bucket_stripes};
  }

  PageEntries get_page_entries(TableId table_id, uint64_t bucket) const override {
    const StoredBucket stored = resolve_bucket(table_id, bucket);
    BATCHSTORE_CHECK(stored.table != nullptr);
    return {stored.list_stripes(stored.table->get_tagged_stripes(stored.bucket)),
            stored.table->get_summary(stored.bucket).page_checksum};
  }

  uint64_t get_bucket_digest(TableId table_id, uint64_t bucket) const override {
    const StoredBucket stored = resolve_bucket(table_id, bucket);
    return stored.table == nullptr ? 0 : stored.table->get_summary(stored.bucket).digest;
  }

  std::vector<StripeId> list_lost_tags(TableId table_id, uint64_t bucket) const override {
    const StoredBucket stored = resolve_bucket(table_id, bucket);
    return stored.list_stripes(stored.table == nullptr ? StripeSet{}
                                                       : stored.table->get_lost_tags(stored.bucket));
  }

  std::vector<StripeId> list_lost_symbols(TableId table_id) const override {
    std::vector<StripeId> stripes;
    for (const TableIndex* part : list_parts(table_id))
      std::ranges::copy(part->list_lost_symbols(), std::back_inserter(stripes));
    return stripes;
  }

  void read_bucket_tags(TableId table, uint64_t bucket, TagsCallback on_tags) override {
    const StoredBucket stored = resolve_bucket(table, bucket);
    if (stored.table == nullptr) return on_tags({});
    const size_t tag_count = get_table(table).get_shape().bucket_stripes;
    reader_.read_bucket_tags(stored.table->get_shape().id, stored.bucket,
                             [offset = stored.table->get_index_in_bucket(bucket * tag_count), tag_count,
                              on_tags = std::move(on_tags)](std::span<const uint64_t> tags) mutable {
                               on_tags(tags.empty() ? tags : tags.subspan(offset, tag_count));
                             });
  }

  std::optional<StripeId> find_next_symbol(TableId table_id, StripeId stripe) const override {
    for (const TableIndex* part : list_parts(table_id)) {
      if (const std::optional<StripeId> next = part->find_next_symbol(stripe)) return next;
    }
    return std::nullopt;
  }

  std::optional<StripeId> find_scrub_position(TableId table) const override {
    return scrub_positions_.find_position(table);
  }

  void set_scrub_position(TableId table, StripeId stripe) override {
    scrub_positions_.set_position(table, stripe);
  }

  uint64_t get_symbol_count() const override {
    uint64_t symbol_count = 0;
    for (const auto& [id, table] : index_.get_tables()) symbol_count += table.get_symbol_count();
    return symbol_count;
  }

  uint64_t get_table_symbol_count(TableId table_id) const override {
    uint64_t symbol_count = 0;
    for (const TableIndex* part : list_parts(table_id)) symbol_count += part->get_symbol_count();
    return symbol_count;
  }

  uint64_t get_buffered_bytes() const override {
    return log_.get_buffered_bytes() + buffer_.get_buffered_bytes() + staged_.get_buffered_bytes() +
           checkpointer_.get_cloned_bytes();
  }

  bool is_log_full() const override { return checkpointer_.is_log_full(); }

  StoreSpace get_space() override {
    schedule_file_check(kIdleFileCheckInterval);
    if (log_.lacks_space() || buffer_.lacks_space()) truncate_discarded_files();
    return space_.get_space();
  }

  bool lacks_log_space() const override { return log_.lacks_space(); }

  StoreStalls measure_stalls() override {
    const Duration now = parts_.runtime.get_time();
    return {reads_.measure_stall(now), buffer_.get_job_running_time(), reads_.measure_age(now)};
  }

 private:
  struct StoredBucket {
    std::vector<StripeId> list_stripes(const StripeSet& indexes) const {
      std::vector<StripeId> stripes;
      for (const size_t index : indexes)
        stripes.push_back(bucket * table->get_shape().bucket_stripes + index);
      return stripes;
    }

    const TableIndex* table = nullptr;
    uint64_t bucket = 0;
  };

  // Returns the table and its extension, as far as they exist.
  absl::InlinedVector<const TableIndex*, 2> list_parts(TableId table_id) const {
    absl::InlinedVector<const TableIndex*, 2> parts;
    for (const TableId id : {table_id, table_id | kExtensionFlag}) {
      if (const TableIndex* part = index_.find_table(id)) parts.push_back(part);
    }
    return parts;
  }

  std::vector<std::string> list_name_prefixes(TableId table_id) const {
    std::vector<std::string> name_prefixes;
    for (const TableIndex* part : list_parts(table_id))
      name_prefixes.push_back(get_table_prefix(part->get_instance()));
    return name_prefixes;
  }

  StoredBucket resolve_bucket(TableId table_id, uint64_t bucket) const {
    const TableIndex* table = index_.find_table(table_id);
    if (table == nullptr) return {};
    const StripeId stripe = bucket * table->get_shape().bucket_stripes;
    table = index_.find_table(index_.resolve_stripe(table_id, stripe));
    return {table, table->get_bucket(stripe)};
  }

  TableId resolve_written_stripe(TableId table_id, StripeId stripe) {
    if (const auto shape = merges_added_buckets_ ? index_.plan_extension(table_id, stripe) : std::nullopt) {
      writer_.create_table({*shape, parts_.runtime.generate_random()});
    }
    return index_.resolve_stripe(table_id, stripe);
  }

  // The write queue runs the steps before any other job, and repeats them until the disk has space.
  void finish_open_later(RecoveredStore& recovered) {
    log_.suspend_writes();
    for (Job& step : recovered.remaining_steps) buffer_.submit_job(std::move(step), [] {});
    buffer_.add_replayed_batch(std::move(recovered.unwritten_symbols));
    buffer_.submit_job(&absl::OkStatus, [this, size = recovered.checkpoint_size] {
      checkpointer_.set_last_size(*size);
      log_.resume_writes();
    });
  }

  // Reads and writes use open descriptors, which outlive the files' names.
  void schedule_file_check(Duration interval) {
    if (is_checking_files_ || parts_.runtime.get_time() < last_file_check_time_ + interval) return;
    is_checking_files_ = true;
    log_.schedule_file_check();
    const auto lacks_checkpoint = std::make_shared<bool>(false);
    buffer_.submit_job(
        [this, lacks_checkpoint] {
          *lacks_checkpoint =
              absl::IsNotFound(parts_.directory.open_file(kCheckpointName, OpenMode::kExisting).status());
          return symbol_files_->restore_deleted_files();
        },
        [this, lacks_checkpoint] {
          is_checking_files_ = false;
          last_file_check_time_ = parts_.runtime.get_time();
          if (!*lacks_checkpoint) return;
          spdlog::error("the file {} was deleted; writing a new one",
                        parts_.directory.get_full_name(kCheckpointName));
          checkpointer_.request_checkpoint();
        });
  }

  // The other queues wait for space. The names must exist until the drop is durable, and the removal then
  // reports any error.
  void truncate_discarded_files() {
    for (const std::string& name_prefix : std::exchange(discarded_prefixes_, {})) {
      files_.submit_job(
          JobQueue::kRead,
          [this, name_prefix] { return symbol_files_->truncate_files(name_prefix).status(); },
          [](const absl::Status&) {});
    }
  }

  TableIndex& get_table(TableId table_id) {
    TableIndex* table = index_.find_table(table_id);
    BATCHSTORE_CHECK(table != nullptr);
    return *table;
  }

  void remove_files_later(std::string name_prefix) {
    Job job = [this, name_prefix] { return symbol_files_->remove_files(name_prefix); };
    buffer_.run_after_flush(std::move(job), [this, name_prefix = std::move(name_prefix)] {
      discarded_prefixes_.erase(name_prefix);
      space_.start_measurement();
    });
  }

  FailureHandler get_failure_handler() {
    return [this](const absl::Status& cause) {
      if (std::exchange(has_failed_, true)) return;
      BATCHSTORE_PROBE("storage.store_failure");
      log_.stop();
      buffer_.stop();
      parts_.observer.on_store_failure(cause);
    };
  }

  FileSystem& files_;
  std::unique_ptr<SpaceReserve> reserve_;
  std::unique_ptr<SymbolFiles> symbol_files_;
  ClockCache cache_;
  StoreIndex index_;
  WriteAheadLog log_;
  WriteBuffer buffer_;
  const StoreParts parts_;
  BackgroundReads reads_;
  IndexPages pages_;
  SymbolReader reader_;
  RangeReader range_reader_;
  Checkpointer checkpointer_;
  SpaceMonitor space_;
  SymbolWriter writer_;
  StagedWrites staged_;
  ScrubPositions scrub_positions_;
  absl::btree_set<std::string> discarded_prefixes_;  // Of files that are neither removed nor truncated yet.
  Duration last_file_check_time_ = Duration::min();
  bool is_checking_files_ = false;
  bool merges_added_buckets_;
  bool has_other_stores_;
  const bool had_pending_replacement_;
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
  BATCHSTORE_ASSIGN_OR_RETURN(auto symbol_cache, storage::ClockCache::create(options.cache_bytes));
  BATCHSTORE_ASSIGN_OR_RETURN(auto index_cache, storage::ClockCache::create(options.index_cache_bytes));
  auto reserve = std::make_unique<storage::SpaceReserve>(files);
  BATCHSTORE_ASSIGN_OR_RETURN(
      auto recovered, storage::recover_store(files, *reserve, observer, options, runtime.generate_random()));
  auto store = std::make_unique<storage::FileSymbolStore>(files, runtime, observer, options,
                                                          std::move(reserve), std::move(symbol_cache),
                                                          std::move(index_cache), std::move(recovered));
  BATCHSTORE_RETURN_IF_ERROR(store->measure_space());
  return store;
}

}  // namespace batchstore
