// A call on keys, which is a sequence of calls on stored rows. See docs/keyed-protocol.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "client/client_context.h"
#include "client/keyed/index_cache.h"

namespace batchstore::client {

struct KeyedContext {
  ClientContext& client;
  ClientCore& core;
  IndexCache& cache;
};

// It has no deadline in the CallRegistry: its subcalls have it, and can tell why they time out.
class KeyedCall : public Call {
 protected:
  KeyedCall(const KeyedContext& context, Duration deadline, StatusCallback on_complete)
      : Call(std::move(on_complete)), context_(context), deadline_(deadline) {}

  // Returns how many keys of `table` a call processes at once, which bounds its buffers and its turns.
  static size_t get_slice_size(const TableContext& table);
  static Status make_table_full_status(const TableSpec& table, uint64_t key);
  static Status make_missing_key_status(const TableSpec& table, uint64_t key);

  const KeyedContext& get_context() const { return context_; }
  Duration get_subcall_deadline() const { return deadline_; }
  bool is_overdue() const { return context_.client.runtime.get_time() >= deadline_; }
  // `on_result` runs once, also if this call finishes first.
  void start_subcall(absl::FunctionRef<CallId(StatusCallback)> start, StatusCallback on_result);
  bool has_subcalls() const { return !subcalls_.empty(); }
  void stop() override;

 private:
  const KeyedContext context_;
  const Duration deadline_;
  uint64_t next_subcall_number_ = 0;
  absl::btree_map<uint64_t, CallId> subcalls_;
};

}  // namespace batchstore::client
