#include "bench/worker_pool.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "common/errors.h"

namespace batchstore {
namespace {

// The parent sends a Phase. A worker replies kReady after start-up and after each phase, or with an error.
constexpr std::string_view kReady = "ready";
constexpr int kPollMilliseconds = 20;
constexpr Duration kConnectTimeout = std::chrono::seconds(5);

void send_reply(int socket, std::string_view reply) {
  send(socket, reply.data(), reply.size(), MSG_NOSIGNAL);
}

Status serve_phases(const BenchContext& context, uint32_t index, int socket) {
  ClientOptions options = context.options.client;
  options.slow_lookup_threshold = {};  // The report has the phases.
  const uint32_t host_size = context.options.workers_per_host;
  const uint64_t worker_index =
      context.options.trace ? context.options.trace->workers[index].worker_index : index;
  options.cache_name =
      host_size == 1 ? "" : fmt::format("bench {} host {}", getppid(), worker_index / host_size);
  const Result<Client> client = Client::connect(context.options.cluster_file, options);
  if (!client.ok()) return client.get_status();
  const Result<Table> table = client->open_table(context.options.table_name);
  if (!table.ok()) return table.get_status();
  // A group without a leader must not prevent a run that measures its effect.
  std::ignore = client->open_connections(kConnectTimeout);
  Worker worker(context, index, *client, *table);
  send_reply(socket, kReady);
  for (Phase phase; recv(socket, &phase, sizeof phase, 0) == sizeof phase; send_reply(socket, kReady)) {
    worker.run_phase(phase);
  }
  return {};
}

absl::Status make_system_error(std::string_view action) {
  const std::string cause = std::generic_category().message(errno);
  return make_failed_precondition("cannot {}: {}", action, cause);
}

}  // namespace

WorkerPool::~WorkerPool() {
  for (const Child& child : children_) kill(child.process_id, SIGKILL);
  for (const Child& child : children_) {
    waitpid(child.process_id, nullptr, 0);
    close(child.socket);
  }
}

absl::Status WorkerPool::start_workers() {
  for (uint32_t index = 0; index < context_.options.worker_count; ++index) {
    BATCHSTORE_RETURN_IF_ERROR(start_worker(index));
  }
  for (size_t index = 0; index < children_.size(); ++index) {
    BATCHSTORE_RETURN_IF_ERROR(wait_for_reply(index, nullptr));
  }
  return absl::OkStatus();
}

absl::Status WorkerPool::start_worker(uint32_t index) {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET, 0, sockets.data()) != 0) return make_system_error("open a socket");
  const pid_t process_id = fork();
  if (process_id == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    close(sockets[0]);
    for (const Child& sibling : children_) close(sibling.socket);
    // An exception must end the child, and not unwind into its copy of the parent's stack.
    [&]() noexcept { send_reply(sockets[1], serve_phases(context_, index, sockets[1]).message); }();
    _exit(0);
  }
  absl::Status status = process_id < 0 ? make_system_error("fork a worker") : absl::OkStatus();
  close(sockets[1]);
  if (status.ok()) {
    children_.push_back({process_id, sockets[0]});
  } else {
    close(sockets[0]);
  }
  return status;
}

absl::Status WorkerPool::wait_for_reply(size_t index, const std::function<void()>& on_poll) const {
  pollfd descriptor{.fd = children_[index].socket, .events = POLLIN};
  while (poll(&descriptor, 1, kPollMilliseconds) <= 0) {
    if (context_.options.is_cancelled && context_.options.is_cancelled())
      return absl::CancelledError("interrupted");
    if (on_poll) on_poll();
  }
  std::string reply(4096, '\0');
  const ssize_t reply_bytes = recv(descriptor.fd, reply.data(), reply.size(), 0);
  if (reply_bytes <= 0) return make_failed_precondition("the process of worker {} ended unexpectedly", index);
  reply.resize(reply_bytes);
  return reply == kReady ? absl::OkStatus() : make_failed_precondition("worker {}: {}", index, reply);
}

absl::Status WorkerPool::run_phase(const Phase& phase, const std::function<void()>& on_poll) {
  for (const Child& child : children_) send(child.socket, &phase, sizeof phase, MSG_NOSIGNAL);
  for (size_t index = 0; index < children_.size(); ++index) {
    BATCHSTORE_RETURN_IF_ERROR(wait_for_reply(index, on_poll));
  }
  return absl::OkStatus();
}

}  // namespace batchstore
