// Submits one catalog command, and polls until the cluster has completed it and every group of the pools that
// it changes serves the result.
#pragma once

#include "client/group_client.h"

namespace batchstore::client {

class CatalogCall final : public Call {
 public:
  // After a change that takes several steps, the reply has the catalog from after the last.
  using ResultCallback = absl::AnyInvocable<void(Result<CatalogReply>)>;

  // The call also waits for `names`, as AwaitChange does.
  CatalogCall(ClientContext& context, const GroupClients& groups, CatalogCommand command,
              ResultCallback on_complete, std::vector<std::string> names = {});

  void on_group_change() override;

 private:
  enum class Phase : uint8_t {
    kReadingBase,  // For CatalogRequest::base_version.
    kSubmitting,
    kAwaiting,
  };

  void start() override;
  void stop() override;
  Status describe_timeout() const override;
  Status get_abort_status(Status cause) const override;
  // Requires that no copy of an earlier request can take effect any more.
  void prepare_new_request();
  // Returns the pool that must take the request, or nullopt if any group can.
  std::optional<PoolId> find_request_pool() const;
  std::vector<PoolId> list_unlisted_pools() const;
  bool require_leader();
  void send_request();
  bool handle_reply(Bytes frame);
  // Returns false if the command is invalid in `base`, and the call has ended.
  bool handle_base(const Catalog& base);
  void handle_list(CatalogReply reply);
  void handle_success(CatalogReply reply);
  void handle_completion(Catalog catalog);
  // Returns whether the call goes on.
  bool handle_refusal(const CatalogReply& reply);

  ClientContext& context_;
  const GroupClients& groups_;
  CatalogRequest request_;
  ResultCallback on_result_;
  CatalogReply reply_;
  Phase phase_ = Phase::kSubmitting;
  std::vector<PoolId> pools_;         // That the change affects, starting with that of its operation.
  std::vector<std::string> names_;    // That the change publishes.
  std::vector<PoolId> listed_pools_;  // That have answered a list from their cached catalogs.
  GroupId group_ = 0;
  uint64_t rotation_ = 0;           // Selects the group for a request that any can take.
  bool uses_first_leader_ = false;  // The client will have a connection to it.
  bool is_awaiting_leader_ = true;
  uint32_t doubt_count_ = 0;  // Copies of request_ that may have been executed.
  uint32_t retry_count_ = 0;
  uint32_t abandonment_count_ = 0;
  Status last_failure_{ErrorCode::kTimeout, "the leader has not answered"};
  std::unique_ptr<Timer> retry_timer_;
};

}  // namespace batchstore::client
