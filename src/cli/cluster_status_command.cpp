#include <thread>

#include "cli/cluster_commands.h"
#include "cluster/status/cluster_session.h"
#include "cluster/status/status_format.h"
#include "common/errors.h"

namespace batchstore {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kWritePauseTimeout = std::chrono::seconds(1);

struct StatusOptions {
  ClusterLocation location;
  bool prints_json = false;
  bool lists_all_nodes = false;
  bool is_watching = false;
  uint64_t update_count = UINT64_MAX;
  Duration interval = std::chrono::seconds(1);
  Duration reply_timeout = kDefaultReplyTimeout;
};

void add_status_options(CLI::App& command, StatusOptions& options) {
  add_location_options(command, options.location);
  command.add_flag("--json", options.prints_json, "Print JSON, one line per update");
  command.add_flag("--all", options.lists_all_nodes, "List every node, not only those that need attention");
  CLI::Option* watch =
      command.add_flag("--watch", options.is_watching, "Keep updating, with a load map of each group");
  command.add_option("--count", options.update_count, "Stop --watch after this many updates")
      ->check(CLI::Range(1, INT32_MAX))
      ->needs(watch);
  add_duration_option(command, "--interval", options.interval, "Time between updates");
  add_duration_option(command, "--timeout", options.reply_timeout,
                      "A node that does not reply in this time is down");
}

std::string format_status(const StatusOptions& options, const ClusterSession& session,
                          const ClusterStatus& status) {
  if (options.prints_json)
    return format_json(convert_status_to_json(session.get_config(), session.get_layouts(), status));
  return format_status_text(session.get_config(), session.get_layouts(), status, options.lists_all_nodes);
}

absl::Status watch_status(const StatusOptions& options, ClusterSession& session) {
  constexpr const char* kClearScreen = "\x1b[H\x1b[2J";
  Clock::time_point previous_time = Clock::now();
  ClusterStatus previous = session.query_status();
  for (uint64_t update = 0; update < options.update_count; ++update) {
    std::this_thread::sleep_until(previous_time + options.interval);
    const Clock::time_point time = Clock::now();
    ClusterStatus current = session.query_status();
    std::string text = format_status(options, session, current);
    if (!options.prints_json) {
      text = fmt::format("{}{}\n{}\n", isatty(STDOUT_FILENO) != 0 ? kClearScreen : "", text,
                         format_load_map(session.get_config(), previous, current, time - previous_time));
    }
    if (std::fputs(text.c_str(), stdout) < 0 || std::fflush(stdout) != 0) {
      return absl::ErrnoToStatus(errno, "cannot write to standard output");
    }
    previous = std::move(current);
    previous_time = time;
  }
  return absl::OkStatus();
}

absl::Status run_status(const StatusOptions& options) {
  BATCHSTORE_ASSIGN_OR_RETURN(
      const auto session,
      ClusterSession::open(options.location.get_cluster_file(), Role::kAdministrator, options.reply_timeout));
  if (options.is_watching) return watch_status(options, *session);
  ClusterStatus status = session->query_status();
  // A view change pauses writes for a moment, which clients see only as latency.
  const Clock::time_point deadline = Clock::now() + kWritePauseTimeout;
  const auto is_paused = [](const GroupStatus& group) {
    return group.leader_status.accepts_reads && !group.is_serving();
  };
  while (!options.prints_json && std::ranges::any_of(status.groups, is_paused) && Clock::now() < deadline) {
    std::this_thread::sleep_for(kWritePauseTimeout / 10);
    status = session->query_status();
  }
  fmt::print("{}", format_status(options, *session, status));
  std::fflush(stdout);
  return options.prints_json ? absl::OkStatus() : check_cluster_serving(status);
}

}  // namespace

void add_status_command(CLI::App& cluster) {
  add_subcommand(cluster, "status", "Show the state of every group and node", add_status_options, run_status);
}

}  // namespace batchstore
