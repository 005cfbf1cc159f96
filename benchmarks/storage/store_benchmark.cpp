// Measures imports, opening, random reads, bulk writes and synced updates of the symbol store. See
// docs/storage.md.
#include <sys/mman.h>
#include <sys/wait.h>

#include <random>

#include "io/event_loop.h"
#include "storage/posix_file_system.h"
#include "storage/symbol_store.h"
#include "workload.h"

namespace batchstore {
namespace {

using namespace std::chrono_literals;

constexpr TableId kTable = 1;
constexpr uint32_t kBucketStripes = 256;
constexpr uint64_t kMaxBufferedBytes = uint64_t{16} << 20U;

// The server holds every second bucket.
StripeId get_stripe(uint64_t index) {
  return index / kBucketStripes * 2 * kBucketStripes + index % kBucketStripes;
}

Duration convert_seconds(double seconds) { return Duration(static_cast<int64_t>(seconds * 1e9)); }

struct OpenStore : StoreObserver {
  OpenStore(const std::string& directory, uint32_t symbol_bytes, uint64_t slot_map_bytes = 0)
      : files(open_posix_file_system(directory, *loop).value()),
        store(SymbolStore::open(*files, *loop, *this,
                                {.checkpoint_log_bytes = 16 << 20, .slot_map_bytes = slot_map_bytes})
                  .value()) {
    store->create_table({kTable, symbol_bytes, kBucketStripes, uint64_t{1} << 36U, /*is_dense=*/true});
  }

  void wait_for(absl::FunctionRef<void(Callback)> start_operation) const {
    bool is_done = false;
    start_operation([&] {
      is_done = true;
      loop->stop();
    });
    while (!is_done) loop->run();
  }

  void wait_for_time(Duration duration) const {
    std::unique_ptr<Timer> timer;
    wait_for([&](Callback on_done) {
      timer = loop->create_timer(std::move(on_done));
      timer->set_deadline(loop->get_time() + duration);
    });
  }

  void replay_record(Bytes /*record*/) override {}
  RecordSource capture_records() override {
    return [](RecordSink /*emit_record*/) {};
  }
  void on_store_failure(const absl::Status& cause) override {
    abort_on_failed_check(cause.ToString().c_str(), __FILE__, __LINE__);
  }

  std::unique_ptr<EventLoop> loop = EventLoop::create().value();
  std::unique_ptr<FileSystem> files;
  std::unique_ptr<SymbolStore> store;
};

void run_import(const Workload& workload, uint32_t run_symbols) {
  OpenStore open(workload.directory, workload.symbol_bytes);
  Buffer symbols = make_incompressible_bytes(size_t{run_symbols} * workload.symbol_bytes);
  std::vector<uint64_t> tags(run_symbols);
  const UsageMeter meter(workload.directory);
  for (uint64_t index = 0; index < workload.symbol_count; index += run_symbols) {
    while (open.store->get_buffered_bytes() > kMaxBufferedBytes) open.loop->run();
    for (size_t i = 0; i < run_symbols; ++i) {
      tags[i] = mix_bits(index + i);
      stamp_symbol(MutableBytes(symbols).subspan(i * workload.symbol_bytes, workload.symbol_bytes),
                   index + i);
    }
    open.store->import_symbols(kTable, get_stripe(index), tags, symbols, [&] { open.loop->stop(); });
  }
  open.wait_for([&](Callback on_durable) { open.store->sync_imports(kTable, std::move(on_durable)); });
  meter.print_report("import", open.store->get_symbol_count(), workload.symbol_bytes);
}

// Closed loop: as in fio, each completion starts the next read at once.
class RandomReader {
 public:
  RandomReader(const Workload& workload, OpenStore& open) : workload_(workload), open_(open) {}

  void run_phase(std::string_view name) {
    const uint64_t initial_count = finished_count_;
    const UsageMeter meter(workload_.directory);
    const std::unique_ptr<Timer> stop_timer = open_.loop->create_timer([&] { open_.loop->stop(); });
    stop_timer->set_deadline(open_.loop->get_time() + convert_seconds(workload_.seconds));
    resume_timer_->set_deadline(Duration::zero());
    open_.loop->run();
    meter.print_report(name, finished_count_ - initial_count, workload_.symbol_bytes);
  }

 private:
  static constexpr size_t kMaxReadsPerCall = 1024;  // Cached reads complete inline.

  void start_reads() {
    if (std::exchange(is_starting_, true)) return;
    for (size_t count = 0; started_count_ - finished_count_ < workload_.queue_depth; ++count) {
      if (count == kMaxReadsPerCall) {
        resume_timer_->set_deadline(open_.loop->get_time());
        break;
      }
      const uint64_t index = mix_bits(seed_ + ++started_count_) % workload_.symbol_count;
      open_.store->read_symbol(kTable, get_stripe(index), [this, index](SymbolState, Bytes symbol) {
        verify_symbol(symbol, index);
        ++finished_count_;
        start_reads();
      });
    }
    is_starting_ = false;
  }

  const Workload& workload_;
  OpenStore& open_;
  const uint64_t seed_ = open_.loop->generate_random();
  const std::unique_ptr<Timer> resume_timer_ = open_.loop->create_timer([this] { start_reads(); });
  uint64_t started_count_ = 0;
  uint64_t finished_count_ = 0;
  bool is_starting_ = false;
};

void run_reads(const Workload& workload, size_t phase_count) {
  const UsageMeter open_meter(workload.directory);
  OpenStore open(workload.directory, workload.symbol_bytes);
  fmt::print("open: {} symbols in {:.2f} s\n", open.store->get_symbol_count(), open_meter.get_seconds());
  RandomReader reader(workload, open);
  for (size_t phase = 1; phase <= phase_count; ++phase)
    reader.run_phase(fmt::format("read, phase {}", phase));
}

// Does what a server does for bulk puts of uniformly random rows: logs and syncs each batch of symbols as one
// record, and then writes those in the order of their stripes.
class BulkWriter {
 public:
  BulkWriter(const Workload& workload, OpenStore& open, bool is_staging)
      : workload_(workload), open_(open), is_staging_(is_staging) {}

  void run_phase(std::string_view name, uint64_t write_count) {
    const UsageMeter meter(workload_.directory);
    const size_t batch_count = workload_.get_batch_symbol_count();
    for (uint64_t count = 0; count < write_count; count += batch_count) {
      write_batch(batch_count);
      do {
        open_.store->get_space();
        open_.wait_for([&](Callback on_done) { open_.store->sync(std::move(on_done)); });
        if (is_store_busy()) open_.wait_for_time(200us);
      } while (is_store_busy());
    }
    open_.wait_for([&](Callback on_done) { open_.store->flush(std::move(on_done)); });
    meter.print_report(name, write_count, workload_.symbol_bytes);
  }

 private:
  bool is_store_busy() const {
    return open_.store->get_buffered_bytes() > kMaxBufferedBytes || open_.store->is_log_full();
  }

  void write_batch(size_t symbol_count) {
    std::vector<uint64_t> indexes(symbol_count);
    for (uint64_t& index : indexes) index = mix_bits(++last_tag_) % workload_.symbol_count;
    std::ranges::sort(indexes);
    indexes.erase(std::ranges::unique(indexes).begin(), indexes.end());
    SymbolStore& store = *open_.store;
    store.append_record(indexes.size() * symbol_.size(), [&](std::byte* output) {
      for (size_t count = 0; count < indexes.size(); ++count) output = std::ranges::copy(symbol_, output).out;
    });
    for (size_t rank = 0; rank < indexes.size(); ++rank) {
      if (rank + 16 < indexes.size()) store.prepare_write(kTable, get_stripe(indexes[rank + 16]));
      const uint64_t index = indexes[rank];
      stamp_symbol(symbol_, index);
      const uint64_t tag = mix_bits(++last_tag_);
      if (!is_staging_ || !store.stage_symbol(kTable, get_stripe(index), tag, symbol_))
        BATCHSTORE_CHECK(store.write_symbol(kTable, get_stripe(index), tag, symbol_, record_));
    }
    store.write_staged_symbols([this](const StagedSymbol& staged) {
      BATCHSTORE_CHECK(open_.store->write_symbol(kTable, staged.stripe, staged.tag, staged.symbol, record_));
    });
  }

  const Workload& workload_;
  OpenStore& open_;
  const bool is_staging_;
  Buffer symbol_ = make_incompressible_bytes(workload_.symbol_bytes);
  const Buffer record_ = make_incompressible_bytes(25);  // The size of a replica's record of a fold.
  uint64_t last_tag_ = open_.loop->generate_random();
};

void run_bulk_writes(const Workload& workload, size_t phase_count, uint64_t slot_map_bytes, bool is_staging) {
  OpenStore open(workload.directory, workload.symbol_bytes, slot_map_bytes);
  BulkWriter writer(workload, open, is_staging);
  for (size_t phase = 1; phase <= phase_count; ++phase)
    writer.run_phase(fmt::format("write, phase {}", phase), workload.symbol_count);
}

// Each update is a synced record and an unsynced symbol write. Arrivals are Poisson and open loop, and a
// latency runs from the scheduled time.
void run_updating_server(const Workload& workload, const std::string& directory, Duration start_delay,
                         std::span<Duration> latencies) {
  const auto spawn_time = std::chrono::steady_clock::now();
  OpenStore open(directory, workload.symbol_bytes);
  const Buffer symbol = make_incompressible_bytes(workload.symbol_bytes);
  std::mt19937_64 random(open.loop->generate_random());
  std::exponential_distribution<double> draw_gap(static_cast<double>(latencies.size()) / workload.seconds);
  Duration due_time = open.loop->get_time() + start_delay - (std::chrono::steady_clock::now() - spawn_time) +
                      convert_seconds(draw_gap(random));
  size_t started_count = 0;
  std::unique_ptr<Timer> timer = open.loop->create_timer([&] {
    for (; started_count < latencies.size() && due_time <= open.loop->get_time();
         due_time += convert_seconds(draw_gap(random))) {
      open.store->write_symbol(kTable, get_stripe(random() % workload.symbol_count), random(), symbol, {});
      open.store->append_record(symbol);
      open.store->sync([&, due_time, index = started_count++] {
        latencies[index] = open.loop->get_time() - due_time;
        if (index + 1 == latencies.size()) open.loop->stop();
      });
    }
    if (started_count < latencies.size()) timer->set_deadline(due_time);
  });
  timer->set_deadline(due_time);
  open.loop->run();
}

void run_updates(const Workload& workload, size_t server_count, double rate) {
  const auto update_count = static_cast<size_t>(rate * workload.seconds);
  void* memory = mmap(nullptr, server_count * update_count * sizeof(Duration), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  BATCHSTORE_CHECK(memory != MAP_FAILED);
  const std::span latencies(static_cast<Duration*>(memory), server_count * update_count);
  const UsageMeter meter(workload.directory);
  for (size_t server = 0; server < server_count; ++server) {
    const pid_t process = fork();
    BATCHSTORE_CHECK(process >= 0);
    if (process > 0) continue;
    run_updating_server(workload, fmt::format("{}/{}", workload.directory, server), 2s,
                        latencies.subspan(server * update_count, update_count));
    _exit(0);
  }
  for (int status = 0; wait(&status) > 0;) BATCHSTORE_CHECK(status == 0);
  meter.print_report("update, start-up included", latencies.size(), workload.symbol_bytes);
  std::ranges::sort(latencies);
  fmt::print("latency at {:.0f} updates/s: p50 {:.2f} ms, p99 {:.2f} ms\n",
             rate * static_cast<double>(server_count), latencies[latencies.size() / 2] / 1.0ms,
             latencies[latencies.size() * 99 / 100] / 1.0ms);
}

int run_benchmark(int argc, char** argv) {
  CLI::App app("Benchmarks the symbol store");
  Workload workload;
  workload.add_options(app);
  uint32_t run_symbols = kBucketStripes;
  size_t server_count = 450;
  double rate = 29;
  size_t phase_count = 2;
  uint64_t slot_map_bytes = uint64_t{512} << 20U;
  bool is_staging = true;
  app.add_option("--phases", phase_count, "Consecutive measurements; the first warms the caches");
  app.add_option("--slot-map-bytes", slot_map_bytes, "For bulk writes; with 0, they update index pages");
  app.add_flag("!--no-staging", is_staging, "Bulk writes log each symbol and write it in place");
  app.add_option("--run-symbols", run_symbols, "Symbols per import call")
      ->check(CLI::IsMember({1, 4, 16, 64, 256}));
  app.add_option("--servers", server_count, "Processes that update")->check(CLI::PositiveNumber);
  app.add_option("--rate", rate, "Updates per second and server")->check(CLI::PositiveNumber);
  app.add_subcommand("import", "Fills an empty store")->callback([&] { run_import(workload, run_symbols); });
  app.add_subcommand("read", "Opens a filled store and reads at random")->callback([&] {
    run_reads(workload, phase_count);
  });
  app.add_subcommand("write", "Opens a filled store; a phase rewrites --symbols random symbols")
      ->callback([&] { run_bulk_writes(workload, phase_count, slot_map_bytes, is_staging); });
  app.add_subcommand("update", "Runs many stores on one disk")->callback([&] {
    run_updates(workload, server_count, rate);
  });
  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace
}  // namespace batchstore

int main(int argc, char** argv) { return batchstore::run_benchmark(argc, argv); }
