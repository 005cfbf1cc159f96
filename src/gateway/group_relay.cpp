#include "gateway/group_relay.h"

#include <spdlog/spdlog.h>

#include "common/check.h"

namespace batchstore::gateway {
namespace {

constexpr size_t kMaxQueuedRequestBytes = size_t{16} << 20U;
// As in TCP's slow start, the window doubles with each round trip. So a new leader gets the requests that
// were held during its takeover only as fast as it plans them.
constexpr size_t kInitialWindowBytes = size_t{32} << 10U;
constexpr size_t kMaxWindowBytes = size_t{2} << 20U;
constexpr size_t kMaxKeptBodyBytes = 4096;

}  // namespace

GroupRelay::GroupRelay(client::ClientContext& context, GroupId group, TickSchedule& ticks,
                       GatewayStatus& status, Callback on_change)
    : context_(context),
      group_(group),
      ticks_(ticks),
      status_(status),
      on_change_(std::move(on_change)),
      leader_(context, group, [this] { handle_leader_change(); }),
      changes_(context.config.limits.remembered_changes, /*id=*/0),
      window_bytes_(kInitialWindowBytes) {
  leader_.set_plan_stream(*this);
  leader_.refresh_view();
}

GroupRelay::RequestIndex GroupRelay::allocate_request() {
  if (free_indexes_.empty()) {
    requests_.emplace_back();
    return requests_.size() - 1;
  }
  const RequestIndex index = free_indexes_.back();
  free_indexes_.pop_back();
  return index;
}

void GroupRelay::add_requests(const std::shared_ptr<ClientSession>& client, const PlanRequestBatch& batch,
                              uint64_t flight) {
  const Duration now = context_.runtime.get_time();
  uint64_t client_request_id = batch.first_request_id;
  for (const EncodedPlanRequest& encoded : batch.requests) {
    const RequestIndex index = allocate_request();
    Request& request = requests_[index];
    request = {client, client_request_id++, flight, now, encoded.remaining_rounds, std::move(request.body)};
    request.body.assign(encoded.body.begin(), encoded.body.end());
    client->add_request(flight);
    ++status_.plan_requests;
    if (!is_served_ || queued_bytes_ >= kMaxQueuedRequestBytes) {
      drop_request(index);
    } else {
      queued_bytes_ += request.get_cost();
      queue_.push_back(index);
    }
  }
  close_client_batches();
}

void GroupRelay::add_view_request(const std::shared_ptr<ClientSession>& client, const ViewRequest& request) {
  view_requests_[client->get_connection()] = {client, request, context_.runtime.get_time()};
}

bool GroupRelay::has_work() const {
  return (!queue_.empty() && unplanned_bytes_ < window_bytes_ && leader_.has_leader()) ||
         (!view_requests_.empty() && !leader_.is_awaiting_view());
}

void GroupRelay::send_requests(Duration tick) {
  if (!view_requests_.empty() && !leader_.is_awaiting_view()) leader_.refresh_view();
  while (!queue_.empty() && unplanned_bytes_ < window_bytes_ && leader_.require_leader())
    send_batch(leader_.begin_plan_request(), tick);
  close_client_batches();
}

void GroupRelay::send_batch(Duration now, Duration tick) {
  const Duration round_duration = context_.config.get_group_round_duration(group_);
  const size_t max_bytes = std::min(window_bytes_, unplanned_bytes_ + kMaxPlanBatchBytes);
  batch_.tick = tick;
  batch_.requests.clear();
  for (; !queue_.empty() && unplanned_bytes_ < max_bytes && batch_.requests.size() < kMaxPlanBatchRequests;
       queue_.pop_front()) {
    const Request& request = requests_[queue_.front()];
    queued_bytes_ -= request.get_cost();
    const std::optional<uint32_t> remaining_rounds =
        reduce_remaining_rounds(request.remaining_rounds, now - request.arrival_time, round_duration);
    if (!remaining_rounds || request.client.expired()) {
      BATCHSTORE_PROBE("gateway.dropped_obsolete_request");
      drop_request(queue_.front());
      continue;
    }
    unplanned_bytes_ += request.get_cost();
    batch_.first_request_id = add_request(queue_.front(), now) - batch_.requests.size();
    batch_.requests.push_back({*remaining_rounds, request.body});
  }
  if (batch_.requests.empty()) return;
  leader_.send_plan_requests(batch_);
  ++status_.leader_messages;
}

ClientSession* GroupRelay::open_client_batch(RequestIndex index) {
  ClientSession* const client = requests_[index].client.lock().get();
  if (client != nullptr && client->open_batch()) answered_clients_.push_back(client);
  return client;
}

void GroupRelay::close_client_batches(Bytes context) {
  for (ClientSession* client : answered_clients_) client->close_batch(group_, changes_, context);
  answered_clients_.clear();
}

void GroupRelay::finish_request(RequestIndex index, ClientSession* client) {
  Request& request = requests_[index];
  if (client != nullptr) client->record_completion(request.flight);
  request.client.reset();
  if (request.body.capacity() > kMaxKeptBodyBytes) request.body = Buffer();
  free_indexes_.push_back(index);
}

void GroupRelay::drop_request(RequestIndex index) {
  ++status_.dropped_requests;
  ClientSession* const client = open_client_batch(index);
  if (client != nullptr) {
    client->get_batch().lost_ids.push_back(requests_[index].client_request_id);
    client->record_plan(requests_[index].flight);
  }
  finish_request(index, client);
}

void GroupRelay::drop_queued_requests() {
  for (const RequestIndex index : std::exchange(queue_, {})) drop_request(index);
  queued_bytes_ = 0;
  close_client_batches();
}

bool GroupRelay::handle_batch(const PlanBatch& batch) {
  if (batch.changes.size() > batch.cache_cursor) return false;
  if (batch.change_log_id != 0) changes_.copy_changes(batch);
  if (const std::optional<Duration> send_time = find_send_time(batch)) {
    const Duration round_trip = context_.runtime.get_time() - *send_time;
    ticks_.record_round_trip(round_trip);
    status_.leader_latency.add_sample(round_trip);
  }
  const bool is_valid = PlanStream::handle_batch(batch);
  close_client_batches(batch.context);
  on_change_();
  return is_valid;
}

bool GroupRelay::handle_plan(uint64_t index, const EncodedPlan& plan) {
  const Request& request = requests_[index];
  unplanned_bytes_ -= request.get_cost();
  window_bytes_ = std::min(window_bytes_ + request.get_cost(), kMaxWindowBytes);
  ClientSession* const client = open_client_batch(index);
  if (client != nullptr) {
    client->get_batch().plans.emplace_back(plan).request_id = request.client_request_id;
    client->record_plan(request.flight);
  }
  if (!plan.awaits_confirmation()) finish_request(index, client);
  return true;
}

void GroupRelay::handle_confirmation(uint64_t index, bool is_confirmed) {
  ClientSession* const client = open_client_batch(index);
  const uint64_t id = requests_[index].client_request_id;
  if (client != nullptr && is_confirmed) client->get_batch().confirmed_id = id;
  if (client != nullptr && !is_confirmed) {
    BATCHSTORE_PROBE("gateway.revoked_plan");
    client->get_batch().lost_ids.push_back(id);
  }
  finish_request(index, client);
}

// Only the loss of the route leaves no later request in flight, which a resent one would have to overtake.
void GroupRelay::handle_loss(uint64_t index) {
  const size_t cost = requests_[index].get_cost();
  unplanned_bytes_ -= cost;
  if (!is_route_lost_ || !is_served_) return drop_request(index);
  BATCHSTORE_PROBE("gateway.resent_request");
  ++status_.resent_requests;
  queued_bytes_ += cost;
  lost_indexes_.push_back(index);
}

void GroupRelay::lose_route() {
  is_route_lost_ = true;
  PlanStream::lose_route();
  is_route_lost_ = false;
  queue_.insert(queue_.begin(), lost_indexes_.begin(), lost_indexes_.end());
  lost_indexes_.clear();
  window_bytes_ = kInitialWindowBytes;
  close_client_batches();
}

void GroupRelay::handle_leader_change() {
  check_leader();
  absl::erase_if(view_requests_, [&](const auto& entry) {
    const auto& [client, request, arrival_time] = entry.second;
    if (leader_.get_view_time() < arrival_time) return false;
    const TopologyFrame& topology = leader_.get_view_topology();
    if (request.topology_hash != topology.get_hash()) topology.send_to(context_.network, entry.first);
    client->send_now(ViewReply{.request_id = request.request_id,
                               .view = leader_.get_view(),
                               .commit_index = leader_.get_commit_index(),
                               .catalog_generation = leader_.get_catalog_generation(),
                               .group = group_,
                               .backlogged = leader_.get_backlogged_positions()});
    return true;
  });
  on_change_();
}

void GroupRelay::check_leader() {
  const Duration now = context_.runtime.get_time();
  const Timing& timing = context_.config.timing;
  leader_.require_leader();
  if (leader_.has_view() && !leader_.is_leader_suspected()) {
    suspicion_time_.reset();
    if (std::exchange(is_served_, true)) return;
    spdlog::info("serving group {} in term {}", group_, leader_.get_view().term);
    return on_change_();
  }
  if (!suspicion_time_) suspicion_time_ = now;
  if (!is_served_ || now - *suspicion_time_ < timing.get_takeover_timeout() + timing.lease_duration) return;
  BATCHSTORE_PROBE("gateway.stopped_serving_group");
  spdlog::warn("not serving: {}", leader_.check_leader().message);
  is_served_ = false;
  on_change_();
  drop_queued_requests();
}

}  // namespace batchstore::gateway
