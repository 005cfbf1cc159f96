// The optional record of every token that a server spends. See docs/formats/audit-log.md.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <string>

#include "config/cluster_config.h"
#include "io/file_descriptor.h"
#include "io/runtime.h"
#include "protocol/audit_entry.h"

namespace batchstore {

inline constexpr uint32_t kAuditFormatVersion = 1;
inline constexpr const char* kAuditHeaderPrefix = "# batchstore-audit ";

// The log lies beside the data directory, so it outlives a store that is erased or replaced.
std::filesystem::path get_audit_log_path(const NodeConfig& server);

// Buffers up to 64 KiB and 200 ms of entries, which a crash loses. It never syncs.
class AuditLog {
 public:
  // Appends a header. `on_failure` is called after each failed write.
  static absl::StatusOr<std::unique_ptr<AuditLog>> open(const ClusterConfig& config, const NodeConfig& server,
                                                        Runtime& runtime,
                                                        std::function<void(const absl::Status&)> on_failure);
  ~AuditLog() { flush_buffer(); }

  void append_entry(const AuditEntry& entry);

 private:
  AuditLog() = default;
  std::string format_header() const;
  void flush_buffer();

  std::filesystem::path path_;
  FileDescriptor file_;
  std::string server_name_;
  Limits limits_;
  Duration round_duration_{};
  std::string buffer_;
  std::unique_ptr<Timer> flush_timer_;
  Runtime* runtime_ = nullptr;
  std::function<void(const absl::Status&)> on_failure_;
};

}  // namespace batchstore
