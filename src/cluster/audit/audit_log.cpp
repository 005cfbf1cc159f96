#include "cluster/audit/audit_log.h"

#include <fcntl.h>
#include <fmt/compile.h>

#include "config/read_budget.h"
#include "config/text_file.h"

namespace batchstore {
namespace {

constexpr size_t kMaxBufferBytes = size_t{64} << 10U;
constexpr Duration kFlushDelay = std::chrono::milliseconds(200);

}  // namespace

std::filesystem::path get_audit_log_path(const NodeConfig& server) {
  return (server.data_directory / "").parent_path().concat(".audit");
}

absl::StatusOr<std::unique_ptr<AuditLog>> AuditLog::open(
    const ClusterConfig& config, const NodeConfig& server, Runtime& runtime,
    std::function<void(const absl::Status&)> on_failure) {
  std::unique_ptr<AuditLog> log(new AuditLog());
  log->path_ = get_audit_log_path(server);
  log->file_ =
      FileDescriptor(::open(log->path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, kPublicFileMode));
  log->server_name_ = server.name;
  log->limits_ = config.limits;
  log->round_duration_ = config.get_group_round_duration(server.group);
  if (!log->file_.is_open() || !write_fully(log->file_.get(), log->format_header())) {
    return absl::ErrnoToStatus(errno, "cannot write " + log->path_.string());
  }
  log->runtime_ = &runtime;
  log->flush_timer_ = runtime.create_timer([self = log.get()] { self->flush_buffer(); });
  log->on_failure_ = std::move(on_failure);
  return log;
}

// The leading newline ends a line that a crash has torn.
std::string AuditLog::format_header() const {
  return fmt::format("\n{}{} server={} round_ns={} token_burst={}\n", kAuditHeaderPrefix, kAuditFormatVersion,
                     server_name_, round_duration_.count(), ReadBudget(round_duration_, limits_).token_burst);
}

void AuditLog::append_entry(const AuditEntry& entry) {
  if (buffer_.empty()) flush_timer_->set_deadline(runtime_->get_time() + kFlushDelay);
  if (std::exchange(round_duration_, entry.round_duration) != entry.round_duration)
    buffer_ += format_header();
  fmt::format_to(std::back_inserter(buffer_), FMT_COMPILE("{} {} {} {} {} {}\n"), entry.term, entry.round,
                 entry.time.count(), entry.is_maintenance ? 'M' : 'R', entry.table, entry.stripe);
  if (buffer_.size() >= kMaxBufferBytes) flush_buffer();
}

void AuditLog::flush_buffer() {
  if (!write_fully(file_.get(), buffer_))
    on_failure_(absl::ErrnoToStatus(errno, "cannot write " + path_.string()));
  buffer_.clear();
}

}  // namespace batchstore
