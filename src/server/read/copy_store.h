// The hot copies in a server's memory, and the reads that wait for them. See docs/hot-copies.md.
#pragma once

#include <absl/container/btree_map.h>

#include "server/read/copy_loader.h"
#include "server/state/delta_ledger.h"

namespace batchstore {

class CopyStore {
 public:
  // Receives the copy's stripe, or nullopt if the copy is lost or did not arrive in time.
  using ReadyCallback = absl::AnyInvocable<void(std::optional<StripeKey>)>;

  CopyStore(const ServerEnvironment& environment, const DeltaLedger& ledger, ServerStatus& status);

  // Returns false if the message is malformed.
  bool handle_load(ConnectionId connection, CopyLoad load);
  // Calls `on_ready`, possibly inline. A plan can name a copy before its load, or even its CopyLoad, arrives.
  void wait_for_copy(CopyId id, Version min_version, ReadyCallback on_ready);
  // Returns the row's record at `min_version` or later, valid until the next call, or an empty span.
  Bytes find_record(CopyId id, Version min_version);

 private:
  struct Copy {
    CopyLoad load;  // The last one.
    ConnectionId leader = 0;
    Buffer record;  // At a committed version. Empty until a load succeeds, and after the copy is lost.
    uint32_t load_count = 0;      // In progress.
    uint32_t reserved_bytes = 0;  // Of hot_copy_bytes. 0 if its loads were refused.
    Duration use_time{};
  };
  struct Waiter {
    Version min_version = 0;
    Duration deadline{};
    ReadyCallback on_ready;
  };

  Bytes advance_record(Copy& copy, Version version);
  void apply_committed_deltas(Copy& copy);
  void finish_load(CopyId id, Buffer record);
  // Returns false if `waiter` must continue to wait.
  bool try_finish_wait(CopyId id, Waiter& waiter);
  void resume_waiters(CopyId id);
  void send_report(const Copy& copy, bool is_loaded);
  void schedule_sweep();
  void sweep_copies();

  const ServerEnvironment& environment_;
  const DeltaLedger& ledger_;
  ServerStatus& status_;
  CopyLoader loader_{environment_};
  std::unique_ptr<Timer> timer_;
  absl::btree_map<CopyId, Copy> copies_;
  absl::btree_map<CopyId, std::vector<Waiter>> waiters_;
  size_t waiter_count_ = 0;
  Duration sweep_time_{};  // Stands for the current time in Copy::use_time.
  Buffer scratch_;
};

}  // namespace batchstore
