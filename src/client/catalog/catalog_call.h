// Performs one catalog action through the leader of any group. A change that clients can see, or a seal,
// completes only when every group has applied it.
#pragma once

#include "client/group_client.h"

namespace batchstore::client {

class CatalogCall final : public Call {
 public:
  using ResultCallback = absl::AnyInvocable<void(Result<Catalog>)>;

  CatalogCall(ClientContext& context, const GroupClients& groups, CatalogAction action,
              const TableSpec& table, ResultCallback on_complete);

  void on_group_change() override;

 private:
  void start() override;
  void stop() override { retry_timer_.reset(); }
  Status describe_timeout() const override;
  Status get_abort_status(Status cause) const override;
  bool require_leader();
  void send_request();
  bool handle_reply(Bytes frame);
  void begin_confirmation();
  void poll_unconfirmed_groups();
  void remove_confirmed_groups();

  ClientContext& context_;
  const GroupClients& groups_;
  CatalogRequest request_;
  ResultCallback on_result_;
  Catalog catalog_;
  size_t group_ = 0;
  std::vector<GroupId> unconfirmed_groups_;  // Not empty only once `catalog_` is stored in etcd.
  bool needs_base_version_ = !is_idempotent(request_.action);  // A kList is sent first.
  bool is_awaiting_leader_ = true;
  uint32_t doubt_count_ = 0;  // Requests that may have been executed.
  uint32_t retry_count_ = 0;
  Status last_failure_{ErrorCode::kTimeout, "the leader has not answered"};
  std::unique_ptr<Timer> retry_timer_;
};

}  // namespace batchstore::client
