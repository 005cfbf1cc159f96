// Runs store_benchmark's import, read and write workloads on RocksDB. See docs/storage.md.
#include <rocksdb/db.h>
#include <rocksdb/table.h>
#include <rocksdb/write_batch.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "workload.h"

namespace batchstore {
namespace {

// No compression, one symbol per block, and all indexes in memory, so that a lookup reads one block.
std::unique_ptr<rocksdb::DB> open_database(const Workload& workload, bool uses_blob_files = false) {
  rocksdb::Options options;
  options.create_if_missing = true;
  options.compression = rocksdb::kNoCompression;
  options.enable_blob_files = options.enable_blob_garbage_collection = uses_blob_files;
  options.IncreaseParallelism(4);
  rocksdb::BlockBasedTableOptions table_options;
  table_options.checksum = rocksdb::kXXH3;
  table_options.no_block_cache = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  rocksdb::DB* database = nullptr;
  BATCHSTORE_CHECK(rocksdb::DB::Open(options, workload.directory, &database).ok());
  return std::unique_ptr<rocksdb::DB>(database);
}

std::string make_key(uint64_t index) { return fmt::format("{:010x}", index); }

// Keys arrive in order and skip the write-ahead log, so each symbol is written once.
void run_import(const Workload& workload) {
  const std::unique_ptr<rocksdb::DB> database = open_database(workload);
  Buffer symbol = make_incompressible_bytes(workload.symbol_bytes);
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  const UsageMeter meter(workload.directory);
  for (uint64_t index = 0; index < workload.symbol_count; ++index) {
    stamp_symbol(symbol, index);
    const rocksdb::Slice value(reinterpret_cast<const char*>(symbol.data()), symbol.size());
    BATCHSTORE_CHECK(database->Put(options, make_key(index), value).ok());
  }
  BATCHSTORE_CHECK(database->Flush({}).ok());
  meter.print_report("import", workload.symbol_count, workload.symbol_bytes);
}

void run_reads(const Workload& workload) {
  const std::unique_ptr<rocksdb::DB> database = open_database(workload);
  std::atomic<uint64_t> read_count = 0;
  const UsageMeter meter(workload.directory);
  std::vector<std::jthread> threads(workload.queue_depth);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      std::string value;
      while (meter.get_seconds() < workload.seconds) {
        const uint64_t index = mix_bits(++read_count) % workload.symbol_count;
        BATCHSTORE_CHECK(database->Get({}, make_key(index), &value).ok());
        verify_symbol(std::as_bytes(std::span(value)), index);
      }
    });
  }
  threads.clear();
  meter.print_report("read", read_count, workload.symbol_bytes);
}

// Each batch is synced. The compactions that remain at the end of a phase count for the next one.
void run_bulk_writes(const Workload& workload, size_t phase_count, bool uses_blob_files) {
  const std::unique_ptr<rocksdb::DB> database = open_database(workload, uses_blob_files);
  Buffer symbol = make_incompressible_bytes(workload.symbol_bytes);
  rocksdb::WriteOptions options;
  options.sync = true;
  uint64_t write_count = 0;
  for (size_t phase = 1; phase <= phase_count; ++phase) {
    const UsageMeter meter(workload.directory);
    while (write_count < phase * workload.symbol_count) {
      std::vector<uint64_t> indexes(workload.get_batch_symbol_count());
      for (uint64_t& index : indexes) index = mix_bits(++write_count) % workload.symbol_count;
      std::ranges::sort(indexes);
      rocksdb::WriteBatch batch;
      for (const uint64_t index : indexes) {
        stamp_symbol(symbol, index);
        BATCHSTORE_CHECK(
            batch.Put(make_key(index), {reinterpret_cast<const char*>(symbol.data()), symbol.size()}).ok());
      }
      BATCHSTORE_CHECK(database->Write(options, &batch).ok());
    }
    meter.print_report(fmt::format("write, phase {}", phase), workload.symbol_count, workload.symbol_bytes);
  }
}

int run_benchmark(int argc, char** argv) {
  CLI::App app("Benchmarks RocksDB as a symbol store");
  Workload workload;
  workload.add_options(app);
  app.add_subcommand("import", "Fills an empty database")->callback([&] { run_import(workload); });
  app.add_subcommand("read", "Reads at random, with one thread per queue slot")->callback([&] {
    run_reads(workload);
  });
  size_t phase_count = 2;
  bool uses_blob_files = false;
  app.add_option("--phases", phase_count, "Consecutive measurements of writes");
  app.add_flag("--blob-files", uses_blob_files, "Writes keep the symbols out of the LSM tree");
  app.add_subcommand("write", "A phase rewrites --symbols random symbols")->callback([&] {
    run_bulk_writes(workload, phase_count, uses_blob_files);
  });
  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace
}  // namespace batchstore

int main(int argc, char** argv) { return batchstore::run_benchmark(argc, argv); }
