// The traffic of the read path with no other work: closed-loop clients send batches of small requests to
// random servers, which answer each from memory.
#pragma once

#include <atomic>
#include <random>
#include <string>
#include <vector>

#include "io/secret.h"

namespace batchstore {

// In memory that all processes of the benchmark share.
struct alignas(64) ClientProgress {
  std::atomic<uint64_t> reply_count = 0;
};

struct Workload {
  uint32_t server_count = 480;
  uint32_t client_count = 300;
  uint32_t batch_size = 64;
  uint32_t batches_in_flight = 1;
  uint32_t request_bytes = 50;
  uint32_t reply_bytes = 4130;
  uint32_t io_thread_count = 0;
  std::vector<uint16_t> ports;  // One per server.
  Secret secret = generate_secret();
};

// Decides which requests one client sends.
class RequestSource {
 public:
  RequestSource(const Workload& workload, ClientProgress& progress)
      : workload_(workload), progress_(progress) {}

  // Calls send_request(server index) for each request of the batches that may start now.
  template <typename Sender>
  void start_batches(Sender send_request) {
    progress_.reply_count.store(reply_count_, std::memory_order_relaxed);
    while (request_count_ - reply_count_ <=
           uint64_t{workload_.batches_in_flight - 1} * workload_.batch_size) {
      for (uint32_t i = 0; i < workload_.batch_size; ++i) send_request(random_() % workload_.server_count);
      request_count_ += workload_.batch_size;
    }
  }

  void add_replies(uint64_t count) { reply_count_ += count; }

 private:
  const Workload& workload_;
  ClientProgress& progress_;
  std::minstd_rand random_{std::random_device()()};
  uint64_t request_count_ = 0;
  uint64_t reply_count_ = 0;
};

// Each runs one process of the benchmark, and never returns.
void run_network_server(const Workload& workload, uint16_t port);
void run_network_client(const Workload& workload, RequestSource& source);
// The roofline: the same bytes through bare sockets, with no framing, authentication, copies or limits.
void run_epoll_server(const Workload& workload, uint16_t port);
void run_epoll_client(const Workload& workload, RequestSource& source);

}  // namespace batchstore
