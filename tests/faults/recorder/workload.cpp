#include "workload.h"

#include <fmt/format.h>

#include <array>
#include <csignal>
#include <deque>
#include <random>
#include <set>
#include <thread>

#include "recorded_client.h"

namespace batchstore::history {
namespace {

constexpr uint32_t kHotRowCount = 3;
constexpr uint32_t kMaxReadRows = 8;
constexpr uint32_t kMaxWriteRows = 3;
constexpr uint32_t kMaxBulkWriteRows = 64;
constexpr uint32_t kMaxShortTimeoutMicroseconds = 20'000;

// Adds dominate, because a put hides an earlier add that was lost or applied twice.
constexpr std::array kWriteKinds = {OperationKind::kAdd, OperationKind::kAdd, OperationKind::kAdd,
                                    OperationKind::kPut, OperationKind::kCompareAndSet};

class RequestGenerator {
 public:
  RequestGenerator(const WorkloadOptions& options, uint32_t thread_index)
      : options_(options), random_(mix_bits(options.seed) + thread_index) {}

  CallRequest make_read(bool has_bursts) {
    CallRequest request{.is_imported = draw_below(2) == 0};
    if (has_bursts && draw_below(4) == 0) {
      request.ids.assign(options_.burst_size, draw_below(kHotRowCount));
    } else {
      std::generate_n(std::back_inserter(request.ids), 1 + draw_below(kMaxReadRows),
                      [&] { return draw_id(); });
    }
    return request;
  }

  // One write in ten has a timeout short enough to leave its outcome unknown, and one in twenty has many
  // rows.
  CallRequest make_write() {
    CallRequest request{.kind = kWriteKinds.at(draw_below(kWriteKinds.size())),
                        .is_imported = draw_below(2) == 0,
                        .is_gradient = draw_below(3) == 0};
    const uint32_t max_count = draw_below(20) == 0 ? kMaxBulkWriteRows : kMaxWriteRows;
    const uint32_t count = request.kind == OperationKind::kCompareAndSet ? 1 : 1 + draw_below(max_count);
    std::set<int64_t> ids;
    std::generate_n(std::inserter(ids, ids.end()), count, [&] { return draw_id(); });
    request.ids.assign(ids.begin(), ids.end());
    if (draw_below(10) == 0) {
      request.short_timeout = std::chrono::microseconds(1 + draw_below(kMaxShortTimeoutMicroseconds));
    }
    return request;
  }

  Duration draw_pause(uint32_t mean_ms) { return std::chrono::microseconds(draw_below(2000 * mean_ms + 1)); }

 private:
  uint32_t draw_below(uint64_t limit) { return static_cast<uint32_t>(random_() % limit); }
  int64_t draw_id() { return draw_below(draw_below(2) == 0 ? kHotRowCount : options_.row_count); }

  const WorkloadOptions& options_;
  std::mt19937_64 random_;
};

void generate_calls(const std::stop_token& stop, const WorkloadOptions& options, const RecordedClient& client,
                    uint32_t thread_index) {
  RequestGenerator generator(options, thread_index);
  const bool is_reader = thread_index % 2 == 0;
  while (!stop.stop_requested()) {
    std::ignore =
        client.execute_call(is_reader ? generator.make_read(thread_index == 0) : generator.make_write());
    std::this_thread::sleep_for(
        generator.draw_pause(is_reader ? options.read_interval_ms : options.write_interval_ms));
  }
}

ClientOptions make_client_options(const WorkloadOptions& options, bool has_cache, bool deduplicates) {
  return {.cache_bytes = has_cache ? ClientOptions().cache_bytes : 0,
          .deduplicate = deduplicates,
          .timeout = std::chrono::seconds(options.timeout_seconds),
          .cache_name = options.cache_name};
}

void record_until_signal(const WorkloadOptions& options, const sigset_t& signals, Recording& recording) {
  std::deque<RecordedClient> clients;
  std::vector<std::jthread> threads;
  for (uint32_t index = 0; index < options.client_count; ++index) {
    const RecordedClient& client = clients.emplace_back(
        options.cluster_file, make_client_options(options, index % 2 == 1, index != 0), index, recording);
    threads.emplace_back(generate_calls, std::cref(options), std::cref(client), 2 * index);
    if (options.is_read_only) continue;
    threads.emplace_back(generate_calls, std::cref(options), std::cref(client), 2 * index + 1);
  }
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  for (std::jthread& thread : threads) thread.request_stop();
}

// The client retries a set that does not decode, so only its counter reveals an inconsistent parity symbol.
absl::Status read_back_rows(const WorkloadOptions& options, Recording& recording) {
  discard_hot_copies(options.cluster_file);  // They would be read in place of recovery sets.
  const RecordedClient client(options.cluster_file, make_client_options(options, false, false),
                              options.client_count, recording);
  for (const bool is_imported : {false, true}) {
    for (int64_t id = 0; id < options.row_count; ++id) {
      const Status status = client.execute_call(
          {.is_imported = is_imported, .ids = std::vector<int64_t>(options.read_back_count, id)});
      if (!status.ok()) return absl::DataLossError(fmt::format("cannot read row {}: {}", id, status.message));
    }
  }
  const uint64_t failure_count = client.get_statistics().decode_failures;
  if (failure_count == 0) return absl::OkStatus();
  return absl::DataLossError(fmt::format("{} recovery sets did not decode in the final read", failure_count));
}

}  // namespace

absl::Status record_workload(const WorkloadOptions& options) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  Recording recording(options.history_file, options.row_count);
  if (!options.is_read_only) {
    create_tables(options.cluster_file, {.row_count = options.row_count, .dimension = options.dimension});
  }
  record_until_signal(options, signals, recording);
  return options.is_read_only ? absl::OkStatus() : read_back_rows(options, recording);
}

}  // namespace batchstore::history
