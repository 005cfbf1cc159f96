// Stands in for the servers of a stopped cluster's first group, so that one machine can load its real leader.
// They store nothing: they answer the leader as healthy members, and request commits of the first table's
// rows. The leader then believes in commits that no disk has, so delete the cluster afterwards.
#include <CLI/CLI.hpp>

#include "bench/random.h"
#include "config/cluster_layout.h"
#include "config/config_file.h"
#include "endpoint.h"
#include "placement/placement.h"
#include "protocol/leader_messages.h"

namespace batchstore {
namespace {

struct Options {
  std::string cluster_file;
  uint32_t down_count = 0;
  double commit_rate = 50'000;
  uint32_t request_row_count = 8;
  double zipf_exponent = 1.1;
  uint64_t seed = 1;
};

class MockServer : private NetworkHandler {
 public:
  MockServer(EventLoop& loop, const ClusterConfig& config, ServerId id)
      : loop_(loop), network_(create_network(loop, config, Role::kNode)), id_(id) {
    const absl::Status status = network_->listen(config.servers[id].address, *this);
    if (!status.ok()) get_value_or_exit<int>(status);
  }

  bool accepts_writes() const { return accepts_writes_; }
  const Fence& get_fence() const { return fence_; }
  void request_commits(const CommitRequest& request) { send_message(*network_, leader_connection_, request); }

 private:
  void on_disconnect(ConnectionId /*connection*/, const absl::Status& /*cause*/) override {}

  void on_frame(ConnectionId connection, Role /*peer_role*/, Bytes frame) override {
    if (decode_message(frame, heartbeat_)) return answer_heartbeat(connection);
    if (TermProbe probe; decode_message(frame, probe)) return send_term_probe(*network_, connection, probe);
    if (LeaderProbe probe; decode_message(frame, probe)) {
      return send_message(*network_, connection,
                          LeaderProbeReply{.server = id_,
                                           .request_time = probe.stamp.send_time,
                                           .is_ready = true,
                                           .leader_silence = loop_.get_time()});
    }
    if (decode_message(frame, fence_)) answer_fence(connection);
  }

  void answer_fence(ConnectionId connection) {
    const auto member = std::ranges::find(fence_.view.members, id_, &Member::server);
    joined_epoch_ = member->joined_epoch;
    if (!fence_.new_sessions.contains(member - fence_.view.members.begin())) return;
    leader_connection_ = connection;
    FenceReply reply{.epoch = fence_.view.epoch,
                     .complete_index = member->required_index,
                     .caught_up_epoch = joined_epoch_};
    reply.required_indexes.resize(fence_.view.members.size());
    send_message(*network_, connection, reply);
  }

  // A real server's sync ends after its reply, so the durable index is that of the previous heartbeat.
  void answer_heartbeat(ConnectionId connection) {
    accepts_writes_ = heartbeat_.writes.accepts_writes;
    const HeartbeatReply reply{
        .epoch = heartbeat_.epoch,
        .number = heartbeat_.number,
        .request_time = heartbeat_.stamp.send_time,
        .probe_sequence = heartbeat_.probe_sequence,
        .progress = {.is_serving = true,
                     .durable_index = std::exchange(applied_index_, heartbeat_.log.commit_index),
                     .caught_up_epoch = joined_epoch_}};
    if (!heartbeat_.is_datagram || !try_send_control_datagram(*network_, connection, reply))
      send_message(*network_, connection, reply);
  }

  EventLoop& loop_;
  std::unique_ptr<Network> network_;
  ServerId id_;
  Fence fence_;
  Heartbeat heartbeat_;
  ConnectionId leader_connection_ = 0;
  Epoch joined_epoch_ = 0;
  CommitIndex applied_index_ = 0;
  bool accepts_writes_ = false;
};

class MockGroup {
 public:
  MockGroup(const Options& options, const ClusterConfig& config)
      : options_(options), layout_(get_value_or_exit(make_cluster_layout(config))), random_(options.seed) {
    const uint32_t position_count = layout_->get_parameters().position_count;
    const RowPermutation order(position_count, options.seed);
    for (ServerId id = 0; id < position_count; ++id) {
      if (order.get_rank(id) >= options.down_count)
        servers_.push_back(std::make_unique<MockServer>(*loop_, config, id));
    }
  }

  void run_servers() {
    if (options_.commit_rate != 0) timer_->set_deadline(next_time_);
    loop_->run();
  }

 private:
  void send_due_requests() {
    const Duration interval(static_cast<int64_t>(1e9 * options_.request_row_count / options_.commit_rate));
    for (const Duration now = loop_->get_time(); next_time_ <= now; next_time_ += interval) {
      MockServer& primary = *servers_[random_.draw_below(servers_.size())];
      if (primary.accepts_writes()) primary.request_commits(make_request(primary.get_fence()));
    }
    timer_->set_deadline(next_time_);
  }

  CommitRequest make_request(const Fence& fence) {
    const TableSpec& table = fence.catalog.tables.at(0);
    if (!placement_) placement_.emplace(table, layout_->get_parameters());
    const ZipfDistribution distribution(table.options.row_count, options_.zipf_exponent);
    const RowPermutation rows(table.options.row_count, options_.seed);
    const PositionSet holders = fence.view.get_active_positions();
    CommitRequest request{.epoch = fence.view.epoch};
    for (uint32_t index = 0; index < options_.request_row_count; ++index) {
      const RowLocation row = placement_->locate_row(rows.get_id(distribution.draw_rank(random_)));
      request.units.push_back({.sequence = ++sequence_,
                               .prepare_epoch = request.epoch,
                               .synced_holders = holders,
                               .entries = {{.row = {row.stripe, table.id, row.slot},
                                            .version = make_stamp(request.epoch, 0) + sequence_}}});
    }
    return request;
  }

  const Options& options_;
  std::shared_ptr<const Layout> layout_;
  RandomSource random_;
  std::unique_ptr<EventLoop> loop_ = get_value_or_exit(EventLoop::create());
  std::vector<std::unique_ptr<MockServer>> servers_;
  std::optional<Placement> placement_;
  uint64_t sequence_ = 0;
  Duration next_time_ = loop_->get_time();
  std::unique_ptr<Timer> timer_ = loop_->create_timer([this] { send_due_requests(); });
};

int run_benchmark(int argc, char** argv) {
  Options options;
  CLI::App app("Answers a leader in place of its servers, until it is terminated");
  app.option_defaults()->always_capture_default();
  app.add_option("--cluster", options.cluster_file)->required();
  app.add_option("--down", options.down_count, "This many random servers do not answer")
      ->check(CLI::Range(0, 64));
  app.add_option("--commit-rate", options.commit_rate, "Rows per second")->check(CLI::Range(0.0, 1e7));
  app.add_option("--commit-batch", options.request_row_count, "Rows per request, each in its own unit")
      ->check(CLI::PositiveNumber);
  app.add_option("--zipf", options.zipf_exponent)->check(CLI::NonNegativeNumber);
  app.add_option("--seed", options.seed, "Selects the hot rows, as in `batchstore bench`");
  CLI11_PARSE(app, argc, argv);
  raise_open_file_limit();
  MockGroup(options, get_value_or_exit(load_cluster_config(options.cluster_file))).run_servers();
  return 0;
}

}  // namespace
}  // namespace batchstore

int main(int argc, char** argv) {
  try {
    return batchstore::run_benchmark(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
