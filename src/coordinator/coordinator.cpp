#include "coordinator/coordinator.h"

#include <spdlog/spdlog.h>

#include "config/cluster_layout.h"
#include "coordinator/leader.h"
#include "coordinator/leader_announcer.h"
#include "coordinator/operation_service.h"
#include "coordinator/standby.h"
#include "node/frame_guard.h"

namespace batchstore {
namespace {

// Routes messages, and switches between standby and leader.
class CoordinatorProcess final : public Coordinator, private NetworkHandler {
 public:
  explicit CoordinatorProcess(CoordinatorEnvironment environment)
      : config_(narrow_config(environment.config, environment.config.coordinators[environment.index].group)),
        environment_{config_,
                     std::move(environment.layout),
                     environment.index,
                     environment.runtime,
                     environment.network,
                     environment.metadata,
                     environment.log_stamps,
                     std::move(environment.get_etcd_health),
                     std::move(environment.planner_threads),
                     environment.min_draft_bytes},
        cleanup_timer_(environment_.runtime.create_timer([this] { finish_term(); })) {}

  absl::Status open() {
    standby_.start_watching();
    return environment_.network.listen(environment_.config.coordinators[environment_.index].address, *this);
  }

  void begin_shutdown(Callback on_stopped) override {
    if (stop_timer_) return;
    stop_timer_ = environment_.runtime.create_timer(std::move(on_stopped));
    if (!leader_) {
      standby_.begin_shutdown();
      return stop_timer_->set_deadline(context_.get_time() + context_.get_timing().heartbeat_interval);
    }
    // A longer handover would be slower than the expiry of the lease.
    leader_->begin_handover(context_.get_time() + context_.get_timing().lease_duration);
  }

  CoordinatorStatus get_status() const override {
    CoordinatorStatus status = status_;
    if (is_leader()) leader_->fill_status(status);
    if (status.has_closed_rows || !can_decode_every_row(*environment_.layout, status.readable))
      status.accepts_reads = status.accepts_writes = false;
    for (const ServerId server : links_.get_servers()) {
      const ServerLink& link = links_.get_link(server);
      if (link.has_diverged || link.probe_reply.has_refused_catalog)
        status.diverged_servers.push_back(server);
    }
    const Catalog& catalog = catalog_.get_catalog();
    status.group = context_.get_group();
    status.group_use = catalog.get_group_use(status.group);
    if (status.group_use != GroupUse::kOpen) {
      status.remaining_table_count = std::ranges::count_if(catalog.tables, [&](const TableSpec& table) {
        return std::ranges::binary_search(table.list_groups(), status.group);
      });
    }
    status.server_count = environment_.config.servers.size();
    status.topology_hash = file_topology_hash_;
    if (environment_.get_etcd_health) status.etcd = environment_.get_etcd_health();
    return status;
  }

 private:
  bool is_leader() const { return leader_ && !leader_->is_deposed(); }

  void start_leading(const ViewProposal& view, int64_t revision) {
    leader_ = std::make_unique<Leader>(context_, view, revision, *cleanup_timer_);
    if (is_operation_group(config_, context_.get_group())) operations_.emplace(context_, *leader_);
    announcer_.announce_term(view.view.term);
  }

  void finish_term() {
    operations_.reset();
    leader_.reset();
    stop_timer_ ? stop_timer_->set_deadline({}) : standby_.start_watching();
  }

  void on_frame(ConnectionId connection, Role peer_role, Bytes frame) override {
    const std::optional<ServerId> server = links_.find_server(connection);
    if (!dispatch_guarded(environment_.network, connection, peer_role, frame, [&] {
          return server ? dispatch_server_frame(*server, frame) : dispatch_client_frame(connection, frame);
        })) {
      on_disconnect(connection, absl::OkStatus());
    }
  }

  void on_disconnect(ConnectionId connection, const absl::Status& cause) override {
    const std::optional<ServerId> server = links_.find_server(connection);
    announcer_.remove_connection(connection);
    if (!server && operations_) operations_->handle_disconnect(connection);
    if (!server && leader_) leader_->handle_client_disconnect(connection);
    if (!server) return;
    const bool had_replied = links_.get_link(*server).has_replied;
    if (had_replied) {
      spdlog::info("lost {}: {}", environment_.config.servers[*server].name, std::string(cause.message()));
    } else if (absl::IsFailedPrecondition(cause) && std::exchange(last_refusal_, cause) != cause) {
      spdlog::error("{} refused the connection: {}", environment_.config.servers[*server].name,
                    std::string(cause.message()));
    }
    links_.close_link(*server);
    if (is_leader()) leader_->end_closed_session(*server);
  }

  bool dispatch_server_frame(ServerId server, Bytes frame) {
    switch (get_message_type(frame)) {
      case MessageType::kProtocolError:
        return dispatch_message<ProtocolError>(frame, [&](const ProtocolError& error) {
          spdlog::error("{} refused a message: {}", environment_.config.servers[server].name, error.cause);
        });
      case MessageType::kLeaderProbeReply:
        return dispatch_message<LeaderProbeReply>(frame, [&](const LeaderProbeReply& reply) {
          if (reply.server != server) return false;
          links_.record_probe_reply(server, reply);
          if (is_leader() && !links_.get_link(server).has_diverged) leader_->handle_probe_reply(reply);
          if (!leader_) standby_.handle_probe_reply(server, reply);
          return true;
        });
      default:
        return !is_leader() || leader_->handle_server_frame(server, frame);
    }
  }

  bool dispatch_client_frame(ConnectionId connection, Bytes frame) {
    announcer_.observe_frame(connection, frame);
    if (ViewRequest request; !leader_ && decode_message(frame, request) && request.is_leader_late)
      standby_.handle_late_leader();
    if (get_message_type(frame) == MessageType::kLeaderProbe)
      return dispatch_message<LeaderProbe>(frame, [&](auto& probe) { answer_probe(connection, probe); });
    if (get_message_type(frame) == MessageType::kStatusRequest) {
      return dispatch_message<StatusRequest>(frame, [&](auto&) { context_.send(connection, get_status()); });
    }
    if (get_message_type(frame) == MessageType::kImportPartRequest) {
      if (!operations_) {
        return redirect_request<ImportPartRequest, ImportPartReply>(
            connection, frame, is_leader() ? ReplyCode::kBusy : ReplyCode::kNotLeader);
      }
      return dispatch_message<ImportPartRequest>(
          frame, [&](const auto& request) { operations_->handle_request(connection, request); });
    }
    if (ProgressRequest request; decode_message(frame, request)) {
      handle_progress_request(connection, request);
      return true;
    }
    if (CatalogRequest request; is_leader() && decode_message(frame, request) &&
                                is_any_of<AwaitChange, RenewLease>(request.command)) {
      // While a group is being removed, the client may have a later topology.
      operations_ ? operations_->handle_request(connection, request)
                  : context_.send(connection, CatalogReply{request.request_id, ReplyCode::kBusy});
      return true;
    }
    if (is_leader()) return leader_->handle_client_frame(connection, frame);
    return dispatch_message<GroupLoad>(frame, [](const GroupLoad&) {}) ||
           dispatch_message<PlanRequestBatch>(
               frame,
               [&](const PlanRequestBatch& batch) {
                 context_.send(connection, PlanBatch{.group = batch.group, .is_not_leader = true});
               }) ||
           redirect_request<ViewRequest, ViewReply>(connection, frame) ||
           redirect_request<CatalogRequest, CatalogReply>(connection, frame) ||
           dispatch_message<DrainRequest>(
               frame, [&](auto&) { context_.send(connection, DrainReply{ReplyCode::kNotLeader}); });
  }

  // The probe does not wait behind requests, since a successor would get as many.
  void answer_probe(ConnectionId connection, const LeaderProbe& probe) {
    environment_.network.prioritize_connection(connection);
    context_.send(connection,
                  LeaderProbeReply{.request_time = probe.stamp.send_time, .padding = probe.padding});
  }

  void handle_progress_request(ConnectionId connection, const ProgressRequest& request) {
    if (!is_leader()) return;
    if (request.generation > catalog_.get_catalog().generation) catalog_.refresh_if_idle();
    if (const std::optional<ProgressReply> reply = leader_->get_progress()) context_.send(connection, *reply);
  }

  template <typename Request, typename Reply>
  bool redirect_request(ConnectionId connection, Bytes frame, ReplyCode code = ReplyCode::kNotLeader) {
    return dispatch_message<Request>(frame, [&](const Request& request) {
      context_.send(connection, Reply{request.request_id, code});
    });
  }

  ClusterConfig config_;  // The cluster file, with any later read budget that the standby has adopted.
  CoordinatorEnvironment environment_;
  CoordinatorStatus status_;
  absl::Status last_refusal_;
  ServerLinks links_{environment_, *this};
  uint64_t file_topology_hash_ = links_.get_topology().get_hash();
  LeaderAnnouncer announcer_{environment_.network, links_.get_topology()};
  CatalogService catalog_{environment_, status_, [this] {
                            if (is_leader()) leader_->handle_catalog_change();
                          }};
  CoordinatorContext context_{environment_, status_, links_, catalog_};
  Standby standby_{context_, config_,
                   [this](const ViewProposal& view, int64_t revision) { start_leading(view, revision); }};
  std::unique_ptr<Leader> leader_;
  std::optional<OperationService> operations_;
  std::unique_ptr<Timer> cleanup_timer_;
  std::unique_ptr<Timer> stop_timer_;  // Null until the shutdown begins.
};

}  // namespace

absl::StatusOr<std::unique_ptr<Coordinator>> Coordinator::start(CoordinatorEnvironment environment) {
  auto coordinator = std::make_unique<CoordinatorProcess>(std::move(environment));
  if (absl::Status status = coordinator->open(); !status.ok()) return status;
  return coordinator;
}

}  // namespace batchstore
