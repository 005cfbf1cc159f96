// Creates or restores a snapshot: a sequence of catalog changes, each of which waits for cuts in all groups'
// views. See docs/snapshots.md.
#pragma once

#include "client/group_client.h"

namespace batchstore::client {

class SnapshotCall final : public Call {
 public:
  // Receives the new snapshot, or the restored table.
  using ResultCallback = absl::AnyInvocable<void(Result<TableSpec>)>;

  // `action` is kCreateSnapshot or kBeginRestore, and `request` is its argument.
  SnapshotCall(ClientContext& context, const GroupClients& groups, CatalogAction action, TableSpec request,
               ResultCallback on_complete);

  void on_group_change() override;

 private:
  void start() override { update_catalog(action_, request_); }
  void stop() override;
  Status describe_timeout() const override;
  Status get_abort_status(Status cause) const override;

  CallId start_catalog_call(CatalogAction action, const TableSpec& table);
  void update_catalog(CatalogAction action, const TableSpec& table);
  void handle_catalog(const Result<Catalog>& catalog);
  void retry_creation();
  void poll_views();
  void check_table_exists();
  // Returns whether `view` has the cut that the step after action_ needs.
  bool has_required_cut(const GroupView& view) const;

  ClientContext& context_;
  const GroupClients& groups_;
  const TableSpec request_;
  ResultCallback on_result_;
  CatalogAction action_;  // The last one that was requested.
  CallId catalog_call_ = 0;
  TableSpec spec_;           // The snapshot that is created, or the table that is restored.
  uint64_t generation_ = 0;  // Of the catalog that `spec_` is from.
  std::vector<GroupId> awaited_groups_;
  uint32_t attempt_count_ = 1;
  std::unique_ptr<Timer> poll_timer_;
};

}  // namespace batchstore::client
