// Opens the connections to a gateway or every group's leader, and to all servers, ahead of their first use.
// It does not wait for the servers, so that a dead or slow one delays no start, and only briefly for further
// pools once one pool answers.
#pragma once

#include <set>

#include "client/group_client.h"
#include "client/links/cluster_finder.h"

namespace batchstore::client {

class ConnectCall final : public Call {
 public:
  ConnectCall(ClientContext& context, const GroupClients& groups, ServerPool& servers,
              StatusCallback on_complete)
      : Call(std::move(on_complete)), context_(context), groups_(groups), servers_(servers) {}

  void on_group_change() override {
    if (groups_.empty()) return context_.finder->start_search();
    std::set<PoolId> waiting_pools;
    for (const GroupId group : list_remaining_groups(context_.config)) {
      if (!groups_[group]->get_leader().require_plan_route())
        waiting_pools.insert(context_.config.get_pool_id(group));
    }
    if (waiting_pools.empty()) return open_servers();
    if (waiting_pools.size() == list_remaining_pools(context_.config).size() || timer_) return;
    timer_ = context_.runtime.create_timer([this] { open_servers(); });
    timer_->set_deadline(context_.runtime.get_time() + kPoolTimeout);
  }

 private:
  static constexpr Duration kPoolTimeout = std::chrono::milliseconds(500);

  void open_servers() {
    for (ServerId server = 0; servers_.contains(server); ++server) {
      if (!context_.config.is_group_removed(context_.config.servers[server].group))
        servers_.get_server_link(server).open();
    }
    finish({});
  }
  void start() override { on_group_change(); }
  void stop() override {
    if (timer_) timer_->cancel();
  }
  Status describe_timeout() const override {
    if (groups_.empty()) return {ErrorCode::kTimeout, context_.finder->describe_search().message};
    return {ErrorCode::kTimeout, "a leader has not answered"};
  }

  ClientContext& context_;
  const GroupClients& groups_;
  ServerPool& servers_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace batchstore::client
