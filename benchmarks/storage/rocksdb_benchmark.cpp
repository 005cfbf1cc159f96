// Runs store_benchmark's import and read workloads on RocksDB. See docs/storage.md.
#include <rocksdb/db.h>
#include <rocksdb/table.h>

#include <atomic>
#include <thread>

#include "workload.h"

namespace batchstore {
namespace {

// No compression, one symbol per block, and all indexes in memory, so that a lookup reads one block.
std::unique_ptr<rocksdb::DB> open_database(const Workload& workload) {
  rocksdb::Options options;
  options.create_if_missing = true;
  options.compression = rocksdb::kNoCompression;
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

int run_benchmark(int argc, char** argv) {
  CLI::App app("Benchmarks RocksDB as a symbol store");
  Workload workload;
  workload.add_options(app);
  app.add_subcommand("import", "Fills an empty database")->callback([&] { run_import(workload); });
  app.add_subcommand("read", "Reads at random, with one thread per queue slot")->callback([&] {
    run_reads(workload);
  });
  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace
}  // namespace batchstore

int main(int argc, char** argv) { return batchstore::run_benchmark(argc, argv); }
