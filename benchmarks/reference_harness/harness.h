// Processes, sockets and timing for the benchmarks that batchstore is compared with. Errors are exceptions.
#pragma once

#include <netinet/in.h>
#include <sys/epoll.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>

#include "bench/shared_memory.h"

namespace batchstore::reference {

// Returns `result`, or throws errno if it is negative.
ssize_t check_result(ssize_t result, const char* action);

sockaddr_in make_loopback_address(uint16_t port);
int connect_loopback(uint16_t port);
void send_bytes(int socket, std::string_view data);

class Poller {
 public:
  // Also turns off Nagle's algorithm.
  void watch_socket(int socket, uint32_t key) const;
  // Returns the ready sockets, with their keys in data.u32.
  std::span<const epoll_event> wait_for_input();

 private:
  int descriptor_ = epoll_create1(0);
  std::array<epoll_event, 256> events_{};
};

// Child processes that end with this object, or with their parent.
class ProcessGroup {
 public:
  ProcessGroup() = default;
  ProcessGroup(const ProcessGroup&) = delete;
  ProcessGroup& operator=(const ProcessGroup&) = delete;
  ~ProcessGroup();

  // `run_forever` may only end by throwing, which fails the benchmark.
  void start_process(const std::function<void()>& run_forever);
  // Throws if a process has ended.
  void check_running() const;
  double get_cpu_seconds() const;

 private:
  std::vector<pid_t> process_ids_;
};

struct ClosedLoopOptions {
  uint32_t client_count = 8;
  uint32_t batch_size = 64;
  uint32_t in_flight = 1;  // Batches per client.
  double seconds = 3;
};

void add_closed_loop_options(CLI::App& app, ClosedLoopOptions& options);

// Runs client(index, completed_rows) in one process each. Once every client has completed a batch, it
// measures and prints JSON. `servers` counts towards server_cpu_seconds.
void measure_load(const ClosedLoopOptions& options, const ProcessGroup& servers,
                  const std::function<void(uint32_t, uint64_t&)>& client);

// Parses the command line and calls `run`. Returns the exit status.
int run_main(CLI::App& app, int argc, char** argv, const std::function<void()>& run);

}  // namespace batchstore::reference
