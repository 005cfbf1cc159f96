#include "network_floor/floor_worker.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <poll.h>

#include <cmath>
#include <cstring>
#include <deque>

#include "bench/bench_options.h"
#include "bench/random.h"
#include "network_floor/floor_server.h"

namespace batchstore::reference {
namespace {

// The approximate sizes of batchstore's messages: a fixed part, and a part per row.
constexpr size_t kMessageHeadBytes = 64;
constexpr size_t kPlanItemBytes = 16;
constexpr size_t kReadItemBytes = 24;
constexpr size_t kRowHeadBytes = 64;

class FloorWorker {
 public:
  FloorWorker(const FloorOptions& options, uint64_t seed, FloorTotals& totals)
      : options_(options), totals_(totals), random_(seed), ranks_(options.row_count, options.zipf_exponent) {}

  void run_load(Duration start_time) {
    const Duration end_time = start_time + convert_to_duration(options_.seconds);
    Duration arrival_time = start_time + draw_interarrival_time();
    while (arrival_time < end_time || !lookups_.empty()) {
      wait_for_input(std::min(arrival_time < end_time ? arrival_time : Duration::max(),
                              retries_.empty() ? Duration::max() : retries_.front().time));
      receive_replies();
      const Duration now = get_steady_time();
      for (; arrival_time < std::min(now, end_time); arrival_time += draw_interarrival_time()) {
        start_lookup(arrival_time);
      }
      repeat_late_requests(now);
    }
  }

 private:
  struct Lookup {
    Duration scheduled_time{};
    size_t unplanned_rows = 0;  // 0 once the coordinator has replied.
    size_t pending_requests = 0;
  };

  struct Request {
    uint64_t lookup_id = 0;
    const sockaddr_in* address = nullptr;
    size_t request_bytes = 0;
    size_t reply_bytes = 0;
  };

  struct Retry {
    Duration time{};
    uint64_t request_id = 0;
  };

  Duration draw_interarrival_time() {
    const double mean_seconds = 1.0 * options_.batch_size * options_.worker_count / options_.rate;
    return convert_to_duration(-std::log1p(-random_.draw_fraction()) * mean_seconds);
  }

  void wait_for_input(Duration deadline) const {
    const int64_t nanoseconds = std::max(deadline - get_steady_time(), Duration{}).count();
    const timespec timeout{.tv_sec = nanoseconds / std::nano::den, .tv_nsec = nanoseconds % std::nano::den};
    pollfd input{.fd = socket_, .events = POLLIN};
    check_result(ppoll(&input, 1, &timeout, nullptr), "ppoll");
  }

  void start_lookup(Duration scheduled_time) {
    absl::flat_hash_set<uint64_t> ranks(options_.batch_size);
    for (uint32_t index = 0; index < options_.batch_size; ++index) ranks.insert(ranks_.draw_rank(random_));
    add_atomically(totals_.distinct_rows, ranks.size());
    const uint64_t lookup_id = next_id_++;
    lookups_[lookup_id] = {.scheduled_time = scheduled_time, .unplanned_rows = ranks.size()};
    const size_t plan_bytes = kMessageHeadBytes + kPlanItemBytes * ranks.size();
    const sockaddr_in& coordinator = options_.coordinators[random_.draw_below(options_.coordinators.size())];
    start_request({lookup_id, &coordinator, plan_bytes, plan_bytes});
  }

  // Each row comes from a uniformly random server, so no server is hot.
  void request_rows(uint64_t lookup_id, size_t row_count) {
    absl::flat_hash_map<size_t, size_t> row_counts(row_count);
    for (size_t index = 0; index < row_count; ++index)
      ++row_counts[random_.draw_below(options_.servers.size())];
    const size_t row_reply_bytes = kRowHeadBytes + options_.row_bytes;
    for (auto [server_index, remaining_rows] : row_counts) {
      while (remaining_rows != 0) {
        const size_t item_count = std::min(remaining_rows, kMaxDatagramBytes / row_reply_bytes);
        start_request({lookup_id, &options_.servers[server_index],
                       kMessageHeadBytes + kReadItemBytes * item_count, row_reply_bytes * item_count});
        remaining_rows -= item_count;
      }
    }
  }

  void start_request(const Request& request) {
    const uint64_t request_id = next_id_++;
    ++lookups_.at(request.lookup_id).pending_requests;
    requests_[request_id] = request;
    send_request(request_id, request);
  }

  void send_request(uint64_t request_id, const Request& request) {
    const FloorHeader header{request_id, request.reply_bytes};
    std::memcpy(buffer_.data(), &header, sizeof header);
    check_result(sendto(socket_, buffer_.data(), request.request_bytes, 0,
                        reinterpret_cast<const sockaddr*>(request.address), sizeof(sockaddr_in)),
                 "sendto");
    retries_.push_back({get_steady_time() + convert_to_duration(options_.retry_seconds), request_id});
  }

  void receive_replies() {
    FloorHeader header;
    while (recv(socket_, buffer_.data(), buffer_.size(), MSG_DONTWAIT) >= ssize_t{sizeof header}) {
      std::memcpy(&header, buffer_.data(), sizeof header);
      if (const auto request = requests_.extract(header.request_id)) handle_reply(request.mapped().lookup_id);
    }
  }

  void handle_reply(uint64_t lookup_id) {
    const auto entry = lookups_.find(lookup_id);
    if (entry == lookups_.end()) return;
    Lookup& lookup = entry->second;
    if (lookup.unplanned_rows != 0) request_rows(lookup_id, std::exchange(lookup.unplanned_rows, 0));
    if (--lookup.pending_requests == 0) finish_lookup(lookup_id, totals_.completed_batches);
  }

  void finish_lookup(uint64_t lookup_id, uint64_t& outcome_count) {
    totals_.batch_latency.add_sample(get_steady_time() - lookups_.extract(lookup_id).mapped().scheduled_time);
    add_atomically(outcome_count, 1);
  }

  // Also drops the leading retries of answered requests, so that they cause no wake-up.
  void repeat_late_requests(Duration now) {
    for (; !retries_.empty(); retries_.pop_front()) {
      const auto request = requests_.find(retries_.front().request_id);
      if (request == requests_.end()) continue;
      if (retries_.front().time > now) return;
      const auto lookup = lookups_.find(request->second.lookup_id);
      if (lookup != lookups_.end()) {
        if (now - lookup->second.scheduled_time < convert_to_duration(options_.timeout_seconds)) {
          send_request(request->first, request->second);
          add_atomically(totals_.repeated_requests, 1);
          continue;
        }
        finish_lookup(lookup->first, totals_.failed_batches);
      }
      requests_.erase(request);
    }
  }

  const FloorOptions& options_;
  FloorTotals& totals_;
  RandomSource random_;
  ZipfDistribution ranks_;
  int socket_ = open_datagram_socket();
  std::string buffer_ = std::string(kMaxDatagramBytes, 'q');
  uint64_t next_id_ = 0;
  absl::flat_hash_map<uint64_t, Lookup> lookups_;
  absl::flat_hash_map<uint64_t, Request> requests_;
  std::deque<Retry> retries_;  // Sorted by time. Every entry of requests_ has one.
};

}  // namespace

void run_floor_worker(const FloorOptions& options, uint64_t seed, Duration start_time, FloorTotals& totals) {
  FloorWorker(options, seed, totals).run_load(start_time);
}

}  // namespace batchstore::reference
