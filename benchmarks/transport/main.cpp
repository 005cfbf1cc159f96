// Measures Network against bare sockets, with server and client processes on loopback.
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <thread>

#include "common/check.h"
#include "io/tcp_network.h"
#include "support/reserved_port.h"
#include "workload.h"

namespace batchstore {
namespace {

using Seconds = std::chrono::duration<double>;

struct Backend {
  void (*run_server)(const Workload&, uint16_t);
  void (*run_client)(const Workload&, RequestSource&);
};

struct Sample {
  std::chrono::steady_clock::time_point time = std::chrono::steady_clock::now();
  double reply_count = 0;
  double cpu_seconds = 0;
};

pid_t start_process(Callback body) {
  const pid_t pid = fork();
  BATCHSTORE_CHECK(pid >= 0);
  if (pid > 0) return pid;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  body();
  std::abort();
}

void check_processes_alive(const std::vector<pid_t>& pids) {
  for (const pid_t pid : pids) BATCHSTORE_CHECK(waitpid(pid, nullptr, WNOHANG) == 0);
}

Sample take_sample(std::span<const ClientProgress> progress, const std::vector<pid_t>& pids) {
  check_processes_alive(pids);
  Sample sample;
  for (const ClientProgress& client : progress) sample.reply_count += static_cast<double>(client.reply_count);
  for (const pid_t pid : pids) {
    clockid_t clock = 0;
    timespec time{};
    BATCHSTORE_CHECK(clock_getcpuclockid(pid, &clock) == 0 && clock_gettime(clock, &time) == 0);
    sample.cpu_seconds += static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
  }
  return sample;
}

std::string read_anonymous_memory(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  std::string word;
  while (status >> word && word != "RssAnon:") continue;
  status >> word;
  return word;
}

void run_benchmark(const Workload& workload, const Backend& backend, Seconds duration) {
  void* memory = mmap(nullptr, workload.client_count * sizeof(ClientProgress), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  BATCHSTORE_CHECK(memory != MAP_FAILED);
  const std::span progress(static_cast<ClientProgress*>(memory), workload.client_count);
  std::vector<pid_t> pids;
  for (const uint16_t port : workload.ports) {
    pids.push_back(start_process([&] { backend.run_server(workload, port); }));
  }
  std::this_thread::sleep_for(Seconds(1));
  for (ClientProgress& client : progress) {
    pids.push_back(start_process([&] {
      RequestSource source(workload, client);
      backend.run_client(workload, source);
    }));
  }
  // The first half of the run is a warm-up, in which the connections are set up.
  std::this_thread::sleep_for(duration / 2);
  const Sample first = take_sample(progress, pids);
  std::this_thread::sleep_for(duration / 2);
  const Sample last = take_sample(progress, pids);
  const double reply_count = last.reply_count - first.reply_count;
  fmt::print("{:.0f} replies/s, {:.2f} CPU us/reply, anonymous memory: server {} KiB, client {} KiB\n",
             reply_count / Seconds(last.time - first.time).count(),
             1e6 * (last.cpu_seconds - first.cpu_seconds) / reply_count, read_anonymous_memory(pids.front()),
             read_anonymous_memory(pids.back()));
  // All stop before any exits, so that none sees a disconnection.
  for (const pid_t pid : pids) kill(pid, SIGSTOP);
  for (const pid_t pid : pids) waitpid(pid, nullptr, WUNTRACED);
  for (const pid_t pid : pids) kill(pid, SIGKILL);
  for (const pid_t pid : pids) waitpid(pid, nullptr, 0);
}

}  // namespace
}  // namespace batchstore

int main(int argc, char** argv) {
  namespace bs = batchstore;
  const std::map<std::string, bs::Backend> backends = {
      {"network", {bs::run_network_server, bs::run_network_client}},
      {"epoll", {bs::run_epoll_server, bs::run_epoll_client}}};
  bs::Workload workload;
  std::string backend = "network";
  double seconds = 8;
  CLI::App app("Measures the transport on the read path's traffic pattern.");
  app.option_defaults()->always_capture_default();
  app.add_option("--backend", backend)->check(CLI::IsMember(backends));
  app.add_option("--io-threads", workload.io_thread_count);
  for (const auto& [name, value] : {std::pair("--servers", &workload.server_count),
                                    {"--clients", &workload.client_count},
                                    {"--batch-size", &workload.batch_size},
                                    {"--batches-in-flight", &workload.batches_in_flight},
                                    {"--request-bytes", &workload.request_bytes},
                                    {"--reply-bytes", &workload.reply_bytes}}) {
    app.add_option(name, *value)->check(CLI::PositiveNumber);
  }
  app.add_option("--seconds", seconds)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  bs::raise_open_file_limit();
  const std::vector<bs::ReservedPort> reservations(workload.server_count);
  for (const bs::ReservedPort& reservation : reservations) workload.ports.push_back(reservation.get_port());
  bs::run_benchmark(workload, backends.at(backend), bs::Seconds(seconds));
}
