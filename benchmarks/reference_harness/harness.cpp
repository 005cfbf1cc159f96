#include "reference_harness/harness.h"

#include <fmt/core.h>
#include <netinet/tcp.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "bench/bench_options.h"
#include "io/tcp_network.h"

namespace batchstore::reference {
namespace {

constexpr auto kStartTimeout = std::chrono::seconds(120);
constexpr auto kWarmupDuration = std::chrono::milliseconds(500);

struct alignas(64) ClientCounter {
  uint64_t completed_rows;
};

int run_or_report(const std::function<void()>& run) {
  try {
    run();
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}

}  // namespace

ssize_t check_result(ssize_t result, const char* action) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), action);
  return result;
}

sockaddr_in make_loopback_address(uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

int connect_loopback(uint16_t port) {
  const int connection = socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address = make_loopback_address(port);
  check_result(connect(connection, reinterpret_cast<const sockaddr*>(&address), sizeof address), "connect");
  return connection;
}

void send_bytes(int socket, std::string_view data) {
  while (!data.empty()) {
    data.remove_prefix(check_result(send(socket, data.data(), data.size(), MSG_NOSIGNAL), "send"));
  }
}

void Poller::watch_socket(int socket, uint32_t key) const {
  const int enabled = 1;
  check_result(setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled), "setsockopt");
  epoll_event event{.events = EPOLLIN, .data = {.u32 = key}};
  check_result(epoll_ctl(descriptor_, EPOLL_CTL_ADD, socket, &event), "epoll_ctl");
}

std::span<const epoll_event> Poller::wait_for_input() {
  const int event_count = epoll_wait(descriptor_, events_.data(), static_cast<int>(events_.size()), -1);
  return std::span(events_).first(check_result(event_count, "epoll_wait"));
}

ProcessGroup::~ProcessGroup() {
  for (const pid_t process_id : process_ids_) kill(process_id, SIGKILL);
  for (const pid_t process_id : process_ids_) waitpid(process_id, nullptr, 0);
}

void ProcessGroup::start_process(const std::function<void()>& run_forever) {
  const auto process_id = static_cast<pid_t>(check_result(fork(), "fork"));
  if (process_id == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    _exit(run_or_report(run_forever));
  }
  process_ids_.push_back(process_id);
}

void ProcessGroup::check_running() const {
  for (const pid_t process_id : process_ids_) {
    siginfo_t child{};
    check_result(waitid(P_PID, process_id, &child, WEXITED | WNOHANG | WNOWAIT), "waitid");
    if (child.si_pid != 0) throw std::runtime_error(fmt::format("process {} failed", process_id));
  }
}

double ProcessGroup::get_cpu_seconds() const {
  Duration total{};
  for (const pid_t process_id : process_ids_) {
    clockid_t clock = 0;
    timespec time{};
    if (clock_getcpuclockid(process_id, &clock) == 0) clock_gettime(clock, &time);
    total += std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  }
  return convert_to_seconds(total);
}

void add_closed_loop_options(CLI::App& app, ClosedLoopOptions& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--workers", options.client_count, "Client processes")->check(CLI::Range(1, 4096));
  app.add_option("--batch", options.batch_size, "Rows per lookup")->check(CLI::Range(1, 65536));
  app.add_option("--in-flight", options.in_flight, "Lookups per client")->check(CLI::Range(1, 64));
  app.add_option("--seconds", options.seconds, "Duration of the measurement")->check(CLI::Range(0.1, 3600.0));
}

void measure_load(const ClosedLoopOptions& options, const ProcessGroup& servers,
                  const std::function<void(uint32_t, uint64_t&)>& client) {
  const SharedMemoryArray<ClientCounter> counters(options.client_count);
  ProcessGroup clients;
  for (uint32_t index = 0; index < options.client_count; ++index) {
    clients.start_process([&] { client(index, counters[index].completed_rows); });
  }
  const Duration deadline = get_steady_time() + kStartTimeout;
  for (ClientCounter& counter : counters.get_elements()) {
    while (load_atomically(counter.completed_rows) == 0) {
      if (get_steady_time() > deadline) throw std::runtime_error("a client completed no batch in 120 s");
      clients.check_running();
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
  }
  const auto take_sample = [&](Duration delay) {
    std::this_thread::sleep_for(delay);
    uint64_t row_count = 0;
    for (ClientCounter& counter : counters.get_elements())
      row_count += load_atomically(counter.completed_rows);
    return std::tuple{convert_to_seconds(get_wall_time()), row_count, clients.get_cpu_seconds(),
                      servers.get_cpu_seconds()};
  };
  const auto [start_time, start_rows, start_client_cpu, start_server_cpu] = take_sample(kWarmupDuration);
  const auto [end_time, end_rows, end_client_cpu, end_server_cpu] =
      take_sample(convert_to_duration(options.seconds));
  clients.check_running();
  servers.check_running();
  const nlohmann::ordered_json report = {
      {"rows_per_second", static_cast<double>(end_rows - start_rows) / (end_time - start_time)},
      {"start_time", start_time},
      {"seconds", end_time - start_time},
      {"client_cpu_seconds", end_client_cpu - start_client_cpu},
      {"server_cpu_seconds", end_server_cpu - start_server_cpu}};
  fmt::print("{}\n", report.dump());
}

int run_main(CLI::App& app, int argc, char** argv, const std::function<void()>& run) {
  CLI11_PARSE(app, argc, argv);
  raise_open_file_limit();
  return run_or_report(run);
}

}  // namespace batchstore::reference
