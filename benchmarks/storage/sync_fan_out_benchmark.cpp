// The disk's lower bound on write latency: each update appends a record to the logs of one row's holders, and
// ends with the slowest sync. There is no network, no file growth and no other I/O.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <numeric>
#include <random>
#include <thread>

#include "common/check.h"
#include "storage/log_format.h"
#include "storage/posix_file.h"

namespace batchstore::storage {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kLogBytes = size_t{2} << 20U;

struct Options {
  std::filesystem::path directory;
  size_t group_count = 2;
  size_t group_size = 225;
  size_t holder_count = 64;
  size_t record_bytes = 4200;
  double update_rate = 200;
  double seconds = 20;
};

struct Update {
  Clock::time_point start_time;
  std::atomic<size_t> unsynced_count;
  std::chrono::duration<double, std::milli> latency{};
};

// A circular, zero-filled log with group commit. The destructor waits for all queued updates.
class Log {
 public:
  Log(std::filesystem::path path, size_t record_bytes)
      : path_(std::move(path)),
        record_bytes_(record_bytes),
        file_(open_posix_file(path_, OpenMode::kCreate).value()) {
    BATCHSTORE_CHECK(file_->write_durably(0, Buffer(kLogBytes)).ok());
    thread_ = std::jthread([this](const std::stop_token& stop) { write_batches(stop); });
  }

  void append_update(Update& update) {
    {
      const std::scoped_lock lock(mutex_);
      queued_updates_.push_back(&update);
    }
    has_work_.notify_one();
  }

 private:
  void write_batches(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    for (size_t offset = 0; has_work_.wait(lock, stop, [&] { return !queued_updates_.empty(); });
         lock.lock()) {
      const std::vector<Update*> batch = std::exchange(queued_updates_, {});
      lock.unlock();
      const Buffer blocks(get_batch_bytes(batch.size() * record_bytes_, file_->get_sector_bytes()),
                          std::byte{1});
      if (offset + blocks.size() > kLogBytes) offset = 0;
      BATCHSTORE_CHECK(file_->write_durably(offset, blocks).ok());
      offset += blocks.size();
      for (Update* update : batch) {
        if (--update->unsynced_count == 0) update->latency = Clock::now() - update->start_time;
      }
    }
    std::filesystem::remove(path_);
  }

  const std::filesystem::path path_;
  const size_t record_bytes_;
  const std::shared_ptr<File> file_;
  std::mutex mutex_;
  std::condition_variable_any has_work_;
  std::vector<Update*> queued_updates_;  // Guarded by mutex_.
  std::jthread thread_;
};

void run_updates(const Options& options, std::span<Update> updates) {
  std::deque<Log> logs;
  while (logs.size() < options.group_count * options.group_size)
    logs.emplace_back(options.directory / fmt::format("fan-out-log-{}", logs.size()), options.record_bytes);
  std::mt19937_64 random(std::random_device{}());
  std::exponential_distribution<double> gap_seconds(options.update_rate);
  std::vector<size_t> positions(options.group_size);
  std::iota(positions.begin(), positions.end(), 0);
  const std::span holders = std::span(positions).first(std::min(options.holder_count, options.group_size));
  Clock::time_point time = Clock::now();
  for (Update& update : updates) {
    time += std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>(gap_seconds(random)));
    update.start_time = time;
    update.unsynced_count = holders.size();
    std::ranges::shuffle(positions, random);
    const size_t first_log = random() % options.group_count * options.group_size;
    std::this_thread::sleep_until(time);
    for (const size_t position : holders) logs[first_log + position].append_update(update);
  }
}

void run_benchmark(const Options& options) {
  std::vector<Update> updates(1 + static_cast<size_t>(options.update_rate * options.seconds));
  run_updates(options, updates);
  std::vector<double> latencies(updates.size());
  std::ranges::transform(updates, latencies.begin(),
                         [](const Update& update) { return update.latency.count(); });
  std::ranges::sort(latencies);
  fmt::print("{} updates/s: p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms\n", options.update_rate,
             latencies[latencies.size() / 2], latencies[latencies.size() * 99 / 100], latencies.back());
}

}  // namespace
}  // namespace batchstore::storage

int main(int argc, char** argv) {
  batchstore::storage::Options options;
  CLI::App app("Measures the slowest of the synced log appends of each update, with Poisson arrivals.");
  app.option_defaults()->always_capture_default();
  app.add_option("directory", options.directory, "Where to create the logs")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.add_option("--groups", options.group_count, "Groups of logs")->check(CLI::PositiveNumber);
  app.add_option("--group-size", options.group_size, "Logs per group")->check(CLI::PositiveNumber);
  app.add_option("--holders", options.holder_count, "Logs per update")->check(CLI::PositiveNumber);
  app.add_option("--record-bytes", options.record_bytes, "Bytes per update and log");
  app.add_option("--update-rate", options.update_rate, "Updates per second")->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds, "Duration")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  batchstore::storage::run_benchmark(options);
}
