// Completes or abandons one pool's imports, snapshots and restores, and tells clients when the groups serve
// their changes. Exists while its coordinator leads the pool's first group. The state of each operation is in
// the catalog, so a successor continues it.
#pragma once

#include "coordinator/coordinator_context.h"
#include "coordinator/import_registry.h"
#include "coordinator/leader.h"
#include "protocol/link_pool.h"

namespace batchstore {

class OperationService {
 public:
  OperationService(const CoordinatorContext& context, const Leader& leader);

  // Takes AwaitChange and RenewLease.
  void handle_request(ConnectionId connection, const CatalogRequest& request);
  void handle_request(ConnectionId connection, const ImportPartRequest& request);
  void handle_disconnect(ConnectionId connection) { imports_.handle_disconnect(connection); }

 private:
  struct Waiter {
    ConnectionId connection = 0;
    uint64_t request_id = 0;
    AwaitChange command;
    Duration deadline{};
  };

  const Catalog& get_catalog() const { return context_.catalog.get_catalog(); }
  void schedule_step(Duration delay);
  void run_step();
  void expire_leases();
  void request_progress();
  void record_progress(GroupId group, ProgressReply reply);
  bool has_own_step(const TableSpec& table) const;
  // Returns a group of `pools`, or of any pool if that is empty, that does not serve `generation` yet or has
  // not completed the step of `table`.
  std::optional<GroupId> find_unready_group(std::span<const PoolId> pools, uint64_t generation,
                                            TableId table = 0) const;
  void advance_operations();
  // Returns the generation of this pool's oldest PoolRelease, unless the last removal of any is too recent.
  std::optional<uint64_t> find_due_release() const;
  void forget_releases();
  void add_waiter(Waiter waiter);
  // Returns nullopt if the change is complete.
  std::optional<std::string> describe_delay(const AwaitChange& command) const;
  // Returns nullopt unless a pool may still serve a table that has lost one of `names`.
  std::optional<std::string> describe_unreleased_name(std::span<const std::string> names) const;
  void answer_waiters();

  const CoordinatorContext& context_;
  const Leader& leader_;
  const PoolId pool_ = context_.environment.config.own_pool;
  LeaseRegistry leases_{pool_};
  ImportRegistry imports_{leases_};
  std::optional<LinkPool> links_;  // To the other groups' coordinators.
  Duration links_time_{};
  std::map<GroupId, ProgressReply> progress_;
  std::vector<Waiter> waiters_;
  size_t running_step_count_ = 0;
  Duration sweep_time_ = context_.get_time();
  Duration next_forget_time_{};
  Duration step_time_ = Duration::max();
  std::unique_ptr<Timer> step_timer_;
  std::shared_ptr<char> lifetime_ = std::make_shared<char>();  // The catalog's callbacks can outlive a term.
};

}  // namespace batchstore
