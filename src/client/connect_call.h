// Opens the connections to every group's leader and in-sync servers ahead of their first use.
#pragma once

#include "client/group_client.h"
#include "client/links/cluster_finder.h"

namespace batchstore::client {

class ConnectCall final : public Call {
 public:
  ConnectCall(ClientContext& context, const GroupClients& groups, StatusCallback on_complete)
      : Call(std::move(on_complete)), context_(context), groups_(groups) {}

  void on_group_change() override {
    if (groups_.empty()) return context_.finder->start_search();
    is_group_probed_.resize(groups_.size());
    bool is_complete = true;
    for (size_t group = 0; group < groups_.size(); ++group) {
      if (!is_group_probed_[group] && groups_[group]->get_leader().require_leader()) {
        is_group_probed_[group] = true;
        groups_[group]->probe_servers();
      }
      if (!is_group_probed_[group] || groups_[group]->has_unanswered_probes()) is_complete = false;
    }
    if (is_complete) finish({});
  }

 private:
  void start() override { on_group_change(); }
  void stop() override {}
  Status describe_timeout() const override {
    if (groups_.empty()) return {ErrorCode::kTimeout, context_.finder->describe_search().message};
    return {ErrorCode::kTimeout, "a leader or an in-sync server has not answered"};
  }

  ClientContext& context_;
  const GroupClients& groups_;
  std::vector<bool> is_group_probed_;
};

}  // namespace batchstore::client
