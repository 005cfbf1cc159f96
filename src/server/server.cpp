#include "server/server.h"

#include <spdlog/spdlog.h>

#include "node/frame_guard.h"
#include "protocol/metadata_messages.h"
#include "server/membership/follower.h"
#include "server/server_topology.h"

namespace batchstore {
namespace {

// Start-up, shutdown and disk failure.
class ServerProcess final : public Server, private NetworkHandler {
 public:
  explicit ServerProcess(ServerEnvironment environment)
      : topology_(environment),
        environment_(topology_.rebind_environment(std::move(environment))),
        replica_(environment_, [this](const absl::Status& cause) { stop(cause); }),
        open_timer_(environment_.runtime.create_timer([this] {
          if (const absl::Status status = open(); !status.ok()) stop(status);
        })),
        shutdown_timer_(environment_.runtime.create_timer([this] { continue_shutdown(); })) {}

  absl::Status open() {
    absl::Status status = replica_.open();
    if (absl::IsResourceExhausted(status)) {
      BATCHSTORE_PROBE("server.start_awaits_space");
      spdlog::warn("the start waits for disk space: {}", std::string(status.message()));
      open_timer_->set_deadline(environment_.runtime.get_time() +
                                environment_.config.timing.get_settle_timeout());
      return absl::OkStatus();
    }
    if (!status.ok()) return status;
    follower_.emplace(environment_, replica_, [this] {
      stop(shutdown_deadline_ ? absl::OkStatus() : absl::AbortedError("the store is old"));
    });
    return environment_.network.listen(environment_.config.servers[environment_.id].address, *this);
  }

  void begin_shutdown() override {
    if (!follower_) return stop(absl::OkStatus());
    if (shutdown_deadline_) return;
    const Timing& timing = environment_.config.timing;
    const Duration now = environment_.runtime.get_time();
    follower_->announce_shutdown();
    shutdown_deadline_ = now + 2 * timing.get_settle_timeout();
    shutdown_timer_->set_deadline(now + 4 * timing.heartbeat_interval);
  }

  ServerStatus get_status() const override {
    ServerStatus status = follower_ ? follower_->get_status() : ServerStatus{};
    status.server_count = environment_.config.servers.size();
    status.assignment_hash = hash_group_assignment(environment_.config.servers);
    status.read_budget = environment_.config.read_budget;
    return status;
  }

 private:
  void on_frame(ConnectionId connection, Role peer_role, Bytes frame) override {
    if (is_stopped_) return;
    if (!dispatch_guarded(environment_.network, connection, peer_role, frame,
                          [&] { return dispatch_frame(connection, frame); })) {
      on_disconnect(connection, absl::OkStatus());
    }
  }

  bool dispatch_frame(ConnectionId connection, Bytes frame) {
    if (get_message_type(frame) == MessageType::kTopology) {
      return dispatch_message<Topology>(frame, [&](const Topology& topology) {
        if (!topology_.handle_topology(connection, topology)) return false;
        follower_->merge_nodes(topology);
        return true;
      });
    }
    if (get_message_type(frame) == MessageType::kStatusRequest) {
      return dispatch_message<StatusRequest>(
          frame, [&](auto&) { send_message(environment_.network, connection, get_status()); });
    }
    if (get_message_type(frame) == MessageType::kViewRequest) {
      return dispatch_message<ViewRequest>(frame, [&](const ViewRequest& request) {
        send_message(environment_.network, connection, topology_.describe_coordinators(request.group));
      });
    }
    if (topology_.admit_frame(connection, frame, replica_.get_state().get_view().address_revision))
      return follower_->dispatch_frame(connection, frame);
    // An outdated standby gets no reply. Closing its connection would make it reconnect at every heartbeat.
    return dispatch_message<LeaderProbe>(frame,
                                         [](const LeaderProbe& probe) { return probe.stamp.term == 0; });
  }

  void on_disconnect(ConnectionId connection, const absl::Status& /*cause*/) override {
    topology_.handle_disconnect(connection);
    follower_->handle_disconnect(connection);
  }

  void continue_shutdown() {
    const Duration now = environment_.runtime.get_time();
    if (now >= shutdown_deadline_) return stop(absl::OkStatus());
    shutdown_timer_->set_deadline(now + environment_.config.timing.heartbeat_interval);
    if (get_status().queued_reads == 0) replica_.get_store().flush([this] { stop(absl::OkStatus()); });
  }

  void stop(const absl::Status& cause) {
    if (std::exchange(is_stopped_, true)) return;
    if (!cause.ok() && !absl::IsAborted(cause)) BATCHSTORE_PROBE("server.stopped_by_disk_failure");
    open_timer_->cancel();
    shutdown_timer_->cancel();
    if (environment_.on_stopped) environment_.on_stopped(cause);
  }

  ServerTopology topology_;
  ServerEnvironment environment_;
  Replica replica_;
  std::optional<Follower> follower_;  // Once the store is open.
  std::unique_ptr<Timer> open_timer_;
  std::unique_ptr<Timer> shutdown_timer_;
  std::optional<Duration> shutdown_deadline_;
  bool is_stopped_ = false;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Server>> Server::start(ServerEnvironment environment) {
  auto server = std::make_unique<ServerProcess>(std::move(environment));
  if (absl::Status status = server->open(); !status.ok()) return status;
  return server;
}

}  // namespace batchstore
