#include "simulation/scenarios/scenario.h"

#include "placement/placement.h"
#include "simulation/cluster/final_checks.h"

namespace batchstore::simulation {

void Scenario::start_cluster(const ClusterOptions& options, const ClientOptions& client_options,
                             const TableOptions& table_options) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe)
  if (const char* level = std::getenv("SCENARIO_TRACE")) set_trace_level(spdlog::level::from_str(level));
  cluster_ = std::make_unique<SimulatedCluster>(seed_, options);
  ASSERT_NO_FATAL_FAILURE(create_clients_and_table(client_options, table_options));
  // The start-up ends with the view change that admits writes.
  wait_until(
      [&] { return std::ranges::none_of(cluster_->get_view(0).members, &Member::accepts_empty_disk); });
  EXPECT_EQ(wait_for_call(start_read({0})), ErrorCode::kOk);
  ASSERT_TRUE(cluster_->wait_until_in_sync(kRecoveryTimeout));
}

void Scenario::create_clients_and_table(const ClientOptions& client_options,
                                        const TableOptions& table_options) {
  ClientNode& client = cluster_->add_client(client_options);
  cluster_->add_client({.cache_bytes = 0});
  const auto spec = cluster_->run_call<Result<TableSpec>>(
      [&](TableCallback on_complete) {
        client.start_creation("rows", table_options, kCallTimeout, std::move(on_complete));
      },
      2 * kCallTimeout);
  ASSERT_EQ(spec.get_status().message, "");
  table_ = &cluster_->add_table(*spec);
}

void Scenario::TearDown() {
  cluster_->set_frame_hook(nullptr);
  cluster_->world.links.heal_partitions();
  std::ranges::for_each(cluster_->servers, &Node::start);
  std::ranges::for_each(cluster_->coordinators, &Node::start);
  std::ranges::for_each(cluster_->gateways, &Node::start);
  std::ranges::for_each(cluster_->witnesses, &Node::start);
  EXPECT_TRUE(check_stored_symbols(*cluster_, cluster_->clients[1])) << *cluster_->monitor.get_violation();
  // The nodes still send while they are destroyed, after the members of a derived fixture.
  cluster_->world.links.set_delay_hook(nullptr);
}

PendingCall Scenario::start_read(std::vector<int64_t> ids, size_t client, Duration timeout) {
  auto call = std::make_shared<std::optional<Status>>();
  run_for(1ns);
  cluster_->clients[client].start_read(*table_, std::move(ids), timeout,
                                       [call](const Status& status) { *call = status; });
  return call;
}

PendingCall Scenario::start_write(WriteKind kind, std::vector<int64_t> ids, size_t client, Duration timeout) {
  auto call = std::make_shared<std::optional<Status>>();
  run_for(1ns);
  cluster_->clients[client].start_write(*table_, kind, std::move(ids), timeout,
                                        [call](const Status& status) { *call = status; });
  return call;
}

ErrorCode Scenario::wait_for_call(const PendingCall& call) {
  wait_until([&] { return call->has_value(); });
  return call->value_or(Status{ErrorCode::kTimeout}).code;
}

history::RowValue Scenario::read_row(int64_t id, size_t client) {
  EXPECT_EQ(wait_for_call(start_read({id}, client)), ErrorCode::kOk);
  const auto& operations = table_->get_row(id).operations;
  return operations.empty() ? history::RowValue{} : operations.back().value;
}

void Scenario::write_row(WriteKind kind, int64_t id, size_t client) {
  EXPECT_EQ(wait_for_call(start_write(kind, {id}, client)), ErrorCode::kOk);
}

Duration Scenario::measure_slowest_write(Duration interval, Duration duration) {
  const EventQueue& events = cluster_->world.events;
  Duration slowest{};
  int64_t pending_count = 0;
  for (int64_t id = 0; id < duration / interval; ++id, run_for(interval)) {
    ++pending_count;
    cluster_->clients[0].start_write(*table_, WriteKind::kPut, {id % 200}, kCallTimeout,
                                     [&, start_time = events.get_time()](const Status& status) {
                                       EXPECT_EQ(status.message, "");
                                       slowest = std::max(slowest, events.get_time() - start_time);
                                       --pending_count;
                                     });
  }
  wait_until([&] { return pending_count == 0; });
  return slowest;
}

void Scenario::intercept_frames(MessageType type, FrameAction action, std::string host) {
  intercepted_count_ = 0;
  cluster_->set_frame_hook([this, type, action, host = std::move(host)](const FrameInfo& info) {
    if (get_message_type(info.frame) != type ||
        (!host.empty() && host != info.source && host != info.destination)) {
      return FrameAction::kDeliver;
    }
    ++intercepted_count_;
    return action;
  });
}

void Scenario::wait_for_interception() {
  wait_until([&] { return intercepted_count_ != 0; });
}

void Scenario::wait_until(absl::FunctionRef<bool()> condition) {
  EXPECT_TRUE(cluster_->world.events.run_until(condition, 2 * kCallTimeout));
}

void Scenario::restart_cluster_after_power_loss() {
  std::ranges::for_each(cluster_->servers, &Node::lose_power);
  std::ranges::for_each(cluster_->coordinators, &Node::lose_power);
  std::ranges::for_each(cluster_->servers, &Node::start);
  std::ranges::for_each(cluster_->coordinators, &Node::start);
}

ServerId Scenario::get_plain_server(int64_t id) const {
  const RowLocation location = Placement(table_->spec, cluster_->layout->get_parameters()).locate_row(id);
  const Position position = cluster_->layout->get_plain_position(location.pattern, location.slot);
  return cluster_->get_view(location.group).members[position].server;
}

PositionSet Scenario::get_holders(int64_t id) const {
  const RowLocation location = Placement(table_->spec, cluster_->layout->get_parameters()).locate_row(id);
  return cluster_->layout->get_holders(location.pattern, location.slot);
}

std::vector<int64_t> Scenario::list_stripe_neighbors(int64_t id) const {
  const Placement placement(table_->spec, cluster_->layout->get_parameters());
  const RowLocation location = placement.locate_row(id);
  std::vector<int64_t> ids;
  for (Slot slot = 0; slot < cluster_->layout->get_parameters().slot_count; ++slot) {
    const std::optional<uint64_t> row = placement.find_row(location.stripe, slot);
    if (row && slot != location.slot) ids.push_back(static_cast<int64_t>(*row));
  }
  return ids;
}

uint64_t Scenario::get_probe_count(const char* name) const {
  const auto initial = initial_probe_counts_.find(name);
  return get_probe_counter(name) - (initial == initial_probe_counts_.end() ? 0 : initial->second);
}

}  // namespace batchstore::simulation
