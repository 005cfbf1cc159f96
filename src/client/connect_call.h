// Opens the connections to a gateway or every group's leader, and to all servers, ahead of their first use.
// It does not wait for the servers, so that a dead or slow one delays no start.
#pragma once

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
    bool has_all_routes = true;
    for (const auto& group : groups_) has_all_routes &= group->get_leader().require_plan_route();
    if (!has_all_routes) return;
    for (ServerId server = 0; servers_.contains(server); ++server) servers_.get_server_link(server).open();
    finish({});
  }

 private:
  void start() override { on_group_change(); }
  void stop() override {}
  Status describe_timeout() const override {
    if (groups_.empty()) return {ErrorCode::kTimeout, context_.finder->describe_search().message};
    return {ErrorCode::kTimeout, "a leader has not answered"};
  }

  ClientContext& context_;
  const GroupClients& groups_;
  ServerPool& servers_;
};

}  // namespace batchstore::client
