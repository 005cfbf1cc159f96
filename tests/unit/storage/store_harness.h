// A store on a simulated disk, with synchronous wrappers for its asynchronous calls.
#pragma once

#include <gtest/gtest.h>

#include "common/check.h"
#include "common/wire.h"
#include "simulation/world/simulated_runtime.h"
#include "storage/symbol_store.h"
#include "support/simulated_disk.h"

namespace batchstore {

// Returns a symbol that starts with `tag` and is determined by it. `size` is at least 8.
inline Buffer make_symbol(uint64_t tag, size_t size) {
  Buffer symbol(size);
  for (size_t offset = 0; offset < size; offset += sizeof tag, tag = mix_bits(tag + 1)) {
    std::memcpy(&symbol[offset], &tag, std::min(sizeof tag, size - offset));
  }
  return symbol;
}

inline constexpr uint64_t kAbsentTag = 0;
inline constexpr uint64_t kCorruptTag = UINT64_MAX;

// Returns the tag of a symbol from make_symbol, kAbsentTag or kCorruptTag. Fails the test on wrong bytes.
inline uint64_t decode_symbol(SymbolState state, Bytes symbol) {
  EXPECT_EQ(symbol.empty(), state != SymbolState::kPresent);
  if (symbol.empty()) return state == SymbolState::kAbsent ? kAbsentTag : kCorruptTag;
  uint64_t tag = 0;
  std::memcpy(&tag, symbol.data(), sizeof tag);
  EXPECT_TRUE(std::ranges::equal(symbol, make_symbol(tag, symbol.size())));
  return tag;
}

// Its state is the list of all records, each of which is a make_symbol of its id.
struct RecordList : StoreObserver {
  Buffer add_record(uint64_t id) {
    record_ids.push_back(id);
    return make_record(id);
  }
  Buffer make_record(uint64_t id) const {
    return make_symbol(id, sizeof id + mix_bits(id) % max_record_bytes);
  }

  void begin_replay() override { record_ids.clear(); }
  void replay_record(Bytes record) override {
    record_ids.push_back(decode_symbol(SymbolState::kPresent, record));
  }
  RecordSource capture_records() override {
    ++checkpoint_count;
    return [copy = *this](RecordSink emit_record) {
      for (const uint64_t id : copy.record_ids) emit_record(copy.make_record(id));
    };
  }
  void on_store_failure(const absl::Status& cause) override {
    EXPECT_TRUE(failure.ok()) << "a failure was reported twice";
    failure = cause;
  }

  size_t max_record_bytes = 64;
  std::vector<uint64_t> record_ids;
  size_t checkpoint_count = 0;
  absl::Status failure;
};

// The synchronous wrappers, for any runtime.
class StoreDriver {
 public:
  virtual ~StoreDriver() = default;
  virtual bool wait_until(const std::function<bool()>& condition) = 0;

  // Starts an operation with a completion callback, and returns whether it completed.
  bool wait_for(absl::FunctionRef<void(Callback)> start_operation) {
    const auto is_done = std::make_shared<bool>(false);
    start_operation([is_done] { *is_done = true; });
    return wait_until([&] { return *is_done; });
  }

  bool sync_store() {
    return wait_for([&](Callback on_done) { store->sync(std::move(on_done)); });
  }

  bool sync_imports(const TableShape& shape) {
    return wait_for([&](Callback on_done) { store->sync_imports(shape.id, std::move(on_done)); });
  }

  void write_symbol(const TableShape& shape, StripeId stripe, uint64_t tag) {
    store->write_symbol(shape.id, stripe, tag, make_symbol(tag, shape.symbol_bytes),
                        observer.add_record(tag));
  }

  void start_import(const TableShape& shape, StripeId first_stripe, const std::vector<uint64_t>& tags,
                    Callback on_written) const {
    Buffer symbols;
    for (const uint64_t tag : tags)
      std::ranges::copy(make_symbol(tag, shape.symbol_bytes), std::back_inserter(symbols));
    store->import_symbols(shape.id, first_stripe, tags, symbols, std::move(on_written));
  }

  bool import_symbols(const TableShape& shape, StripeId first_stripe, const std::vector<uint64_t>& tags) {
    return wait_for([&](Callback on_done) { start_import(shape, first_stripe, tags, std::move(on_done)); });
  }

  // Returns the result of decode_symbol.
  uint64_t read_symbol(const TableShape& shape, StripeId stripe, ReadMode mode = ReadMode::kCached) {
    std::optional<uint64_t> tag;
    store->read_symbol(shape.id, stripe, mode,
                       [&](SymbolState state, Bytes symbol) { tag = decode_symbol(state, symbol); });
    BATCHSTORE_CHECK(wait_until([&] { return tag.has_value(); }));
    return *tag;
  }

  std::vector<uint64_t> read_bucket_tags(const TableShape& shape, uint64_t bucket) {
    std::optional<std::vector<uint64_t>> result;
    store->read_bucket_tags(
        shape.id, bucket, [&](std::span<const uint64_t> tags) { result.emplace(tags.begin(), tags.end()); });
    BATCHSTORE_CHECK(wait_until([&] { return result.has_value(); }));
    return *result;
  }

  // Opens the store on `files` with an empty observer.
  absl::Status open_store_on(Runtime& runtime) {
    observer.failure = absl::OkStatus();
    absl::StatusOr<std::unique_ptr<SymbolStore>> opened =
        SymbolStore::open(*files, runtime, observer, options);
    if (!opened.ok()) return opened.status();
    store = *std::move(opened);
    observer.checkpoint_count = 0;
    return absl::OkStatus();
  }

  void close_store() {
    store.reset();
    files.reset();
  }

  StoreOptions options;
  RecordList observer;
  std::unique_ptr<FileSystem> files;
  std::unique_ptr<SymbolStore> store;
};

class StoreHarness : public StoreDriver {
 public:
  explicit StoreHarness(uint64_t seed = 1) : events(seed), disk(seed) {}
  ~StoreHarness() override { close_store(); }

  bool wait_until(const std::function<bool()>& condition) override {
    return condition() || events.run_until(condition, std::chrono::seconds(1));
  }

  // Crashes the process, if there is one, and starts another that has not opened the store yet.
  void restart_process() {
    close_store();
    files = disk.open_file_system(*runtime);
  }

  absl::Status reopen_store() {
    restart_process();
    return open_store_on(*runtime);
  }

  simulation::EventQueue events;
  std::shared_ptr<simulation::SimulatedRuntime> runtime =
      std::make_shared<simulation::SimulatedRuntime>(events, "server", simulation::ClockOptions{});
  SimulatedDisk disk;
};

}  // namespace batchstore
