// Reads the sources of a CopyLoad, and verifies their XOR.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "protocol/copy_messages.h"
#include "protocol/link_pool.h"
#include "server/server.h"

namespace batchstore {

class CopyLoader {
 public:
  // Receives the row's record, or an empty buffer after a failure.
  using RecordCallback = absl::AnyInvocable<void(Buffer)>;

  explicit CopyLoader(const ServerEnvironment& environment);

  // Calls `on_record` once, possibly inline. A failed load is not repeated: the leader plans another.
  void start_load(CopyLoad message, RecordCallback on_record);
  Duration get_timeout() const;

 private:
  struct Load {
    CopyLoad message;  // Its sources are those that have not answered.
    Duration deadline{};
    RecordCallback on_record;
    Buffer record = Buffer(message.record_bytes);
  };

  void send_request(ServerId server, ReadRequest& request, size_t record_bytes);
  bool handle_symbol(ServerId server, const SymbolReply& reply);
  void finish_load(uint64_t tag, bool is_verified);
  void fail_loads(absl::FunctionRef<bool(const Load&)> has_failed);
  void check_timeouts();

  const ServerEnvironment& environment_;
  LinkPool links_;
  std::unique_ptr<Timer> timeout_timer_;
  absl::btree_map<uint64_t, Load> loads_;  // By tag.
  uint64_t last_tag_ = 0;
};

}  // namespace batchstore
