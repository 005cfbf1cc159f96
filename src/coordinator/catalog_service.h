// Reads and changes the table catalog in the metadata store, one operation at a time. If the store has gone
// back to an ancestor of this coordinator's catalog, the service stores its own again.
#pragma once

#include <deque>

#include "coordinator/coordinator_environment.h"
#include "metadata/catalog_store.h"
#include "protocol/catalog_messages.h"

namespace batchstore {

class CatalogService {
 public:
  using ReplyCallback = absl::AnyInvocable<void(CatalogReply)>;

  // `on_change` follows each change of get_catalog().
  CatalogService(const CoordinatorEnvironment& environment, CoordinatorStatus& status,
                 absl::AnyInvocable<void()> on_change)
      : environment_(environment),
        status_(status),
        on_change_(std::move(on_change)),
        stall_timer_(environment.runtime.create_timer([this] { handle_stall(); })) {}

  // The newest catalog that has been read or written.
  const Catalog& get_catalog() const { return catalog_; }
  // Returns DataLoss unless that catalog descends from `version`, which `server` reported before the last
  // refresh.
  absl::Status check_descends_from(const CatalogVersion& version, ServerId server) const;

  // Returns FailedPrecondition if that catalog uses groups that this coordinator's file lacks.
  absl::Status check_groups_known() const;

  // Starts a read unless an operation is in progress.
  void refresh_if_idle();
  // Calls `on_read` with the status of a read that started after this call.
  void refresh_catalog(absl::AnyInvocable<void(const absl::Status&)> on_read);

  // While the store is down or stalled, ListTables yields the cached catalog, which is current only if this
  // coordinator still leads. `on_reply` may run inside the call.
  void handle_request(const CatalogRequest& request, ReplyCallback on_reply);
  // Makes one attempt to apply a command of this coordinator, which has decided on get_catalog().
  void submit_command(
      CatalogCommand command, ReplyCallback on_reply = [](const CatalogReply&) {});

  // Makes one attempt to add a generation that changes no table. After a start from a cold copy, no catalog
  // of the discarded history descends from that one.
  void begin_branch();

  uint32_t count_active_groups() const;
  // Returns whether the store did not answer the last operation.
  bool is_store_unavailable() const { return is_store_unavailable_; }

 private:
  struct Operation {
    CatalogRequest request;
    absl::AnyInvocable<void(const absl::StatusOr<CatalogReply>&)> on_result;
    bool may_use_cache = false;
    int conflict_count = 0;
  };

  bool has_all_pool_changes() const;
  CatalogReply make_reply(bool may_use_cache, const absl::StatusOr<CatalogReply>& result) const;
  void enqueue_operation(Operation operation);
  void set_catalog(Catalog catalog);
  void read_catalog();
  void handle_stall();
  void handle_stored_catalog(StoredCatalog stored);
  void restore_stored_catalog(const StoredCatalog& stored);
  void apply_operation(StoredCatalog stored);
  void retry_operations(const absl::Status& conflict);
  void finish_operations(const absl::StatusOr<CatalogReply>& result);

  const CoordinatorEnvironment& environment_;
  CoordinatorStatus& status_;
  absl::AnyInvocable<void()> on_change_;
  std::unique_ptr<Timer> stall_timer_;
  bool is_store_stalled_ = false;  // An operation has exceeded kStallTimeout, and none has succeeded since.
  Catalog catalog_;
  std::deque<Operation> operations_;
  size_t active_operation_count_ = 0;  // Those at the front of `operations_` that the current read serves.
  uint64_t read_count_ = 0;
  bool is_store_unavailable_ = false;
};

}  // namespace batchstore
