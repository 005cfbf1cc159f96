// A call on keys, which is a sequence of calls on stored rows. See docs/keyed-protocol.md.
#pragma once

#include "client/client_context.h"
#include "client/keyed/index_cache.h"

namespace batchstore::client {

// It has no deadline in the CallRegistry: its subcalls have it, and can tell why they time out.
class KeyedCall : public Call {
 protected:
  KeyedCall(ClientContext& context, IndexCache& cache, Duration deadline, StatusCallback on_complete)
      : Call(std::move(on_complete)), context_(context), cache_(cache), subcall_deadline_(deadline) {}

  // Returns how many keys of `table` a call processes at once, which bounds its buffers and its turns.
  static size_t get_slice_size(const TableSpec& table);
  static Status make_table_full_status(const TableSpec& table, uint64_t key);
  static Status make_missing_key_status(const TableSpec& table, uint64_t key);

  ClientContext& get_context() const { return context_; }
  IndexCache& get_cache() const { return cache_; }
  Duration get_subcall_deadline() const { return subcall_deadline_; }
  bool is_overdue() const { return context_.runtime.get_time() >= subcall_deadline_; }

 private:
  ClientContext& context_;
  IndexCache& cache_;
  const Duration subcall_deadline_;
};

}  // namespace batchstore::client
