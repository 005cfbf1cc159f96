// Submits one catalog command, and polls until the cluster has completed it and every group serves the
// result.
#pragma once

#include "client/group_client.h"

namespace batchstore::client {

class CatalogCall final : public Call {
 public:
  // After a change that takes several steps, the reply has the catalog from after the last.
  using ResultCallback = absl::AnyInvocable<void(Result<CatalogReply>)>;

  CatalogCall(ClientContext& context, const GroupClients& groups, CatalogCommand command,
              ResultCallback on_complete);

  void on_group_change() override;

 private:
  enum class Phase : uint8_t {
    kReadingBase,  // For CatalogRequest::base_version.
    kSubmitting,
    kAwaiting,
    kAwaitingViewExpiry,  // After a restore.
  };

  void start() override;
  void stop() override;
  Status describe_timeout() const override;
  Status get_abort_status(Status cause) const override;
  // Requires that no copy of an earlier request can take effect any more.
  void prepare_new_request();
  bool require_leader();
  void send_request();
  bool handle_reply(Bytes frame);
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
  size_t group_ = kOperationGroup;
  bool uses_first_leader_ = false;  // The client will have a connection to it.
  bool is_awaiting_leader_ = true;
  uint32_t doubt_count_ = 0;  // Copies of request_ that may have been executed.
  uint32_t retry_count_ = 0;
  uint32_t abandonment_count_ = 0;
  Status last_failure_{ErrorCode::kTimeout, "the leader has not answered"};
  std::unique_ptr<Timer> retry_timer_;
};

}  // namespace batchstore::client
