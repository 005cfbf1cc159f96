#include <fstream>

#include "cli/cluster_commands.h"
#include "cluster/audit/audit_checker.h"
#include "cluster/audit/audit_log.h"
#include "cluster/status/status_format.h"
#include "common/errors.h"
#include "config/config_file.h"

namespace batchstore {
namespace {

struct AuditOptions {
  ClusterLocation location;
  std::vector<std::string> log_files;
  bool prints_json = false;
};

void add_audit_options(CLI::App& command, AuditOptions& options) {
  add_location_options(command, options.location)
      ->add_option("--logs", options.log_files, "Audit logs copied from the servers, one file per server");
  command.add_flag("--json", options.prints_json, "Print JSON");
}

absl::StatusOr<std::vector<std::string>> list_log_files(const AuditOptions& options) {
  if (!options.log_files.empty()) return options.log_files;
  BATCHSTORE_ASSIGN_OR_RETURN(const ClusterConfig config,
                              load_cluster_config(options.location.get_cluster_file()));
  if (!config.audit_log)
    return make_failed_precondition("audit_log is off in this cluster; create it with --audit-log");
  std::vector<std::string> paths;
  for (const NodeConfig& server : config.servers) paths.push_back(get_audit_log_path(server));
  return paths;
}

absl::StatusOr<AuditReport> check_log_file(const std::string& path) {
  std::ifstream input(path);
  if (!input) return absl::ErrnoToStatus(errno, "cannot read " + path);
  absl::StatusOr<AuditReport> report = check_audit_log(input);
  if (!report.ok()) return add_error_context(path, report.status());
  if (!report->first_violation.empty()) report->first_violation.insert(0, path + ": ");
  return report;
}

absl::Status run_audit(const AuditOptions& options) {
  BATCHSTORE_ASSIGN_OR_RETURN(const std::vector<std::string> paths, list_log_files(options));
  AuditReport total;
  for (const std::string& path : paths) {
    BATCHSTORE_ASSIGN_OR_RETURN(const AuditReport report, check_log_file(path));
    total.add_report(report);
  }
  const Json summary = {{"servers", paths.size()},
                        {"read_symbols", total.read_count},
                        {"maintenance_symbols", total.maintenance_count},
                        {"unbudgeted_symbols", total.unbudgeted_count},
                        {"repeated_rounds", total.repeated_round_count},
                        {"over_budget_symbols", total.over_budget_count},
                        {"max_burst", total.max_burst}};
  if (options.prints_json) {
    fmt::print("{}", format_json(summary));
  } else {
    for (const auto& item : summary.items()) fmt::print("{:20} {}\n", item.key(), item.value().dump());
  }
  return total.first_violation.empty() ? absl::OkStatus()
                                       : absl::DataLossError("violation: " + total.first_violation);
}

}  // namespace

void add_audit_command(CLI::App& cluster) {
  add_subcommand(cluster, "audit", "Check the audit logs against the read budget", add_audit_options,
                 run_audit);
}

}  // namespace batchstore
