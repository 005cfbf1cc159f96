#include "config/cluster_layout.h"

#include "common/errors.h"

namespace batchstore {

absl::StatusOr<std::shared_ptr<const Layout>> make_cluster_layout(const ClusterConfig& config) {
  BATCHSTORE_ASSIGN_OR_RETURN(auto layout, make_layout(config.code, config.layout_server_count));
  const uint32_t position_count = layout->get_parameters().position_count;
  if (config.group_count < config.layout_server_count / position_count) {
    return make_invalid_argument("group_count is {}, but code {} on {} servers gives {}", config.group_count,
                                 config.code, config.layout_server_count,
                                 config.layout_server_count / position_count);
  }
  std::vector<uint32_t> server_counts(config.group_count);
  for (const NodeConfig& server : config.servers) ++server_counts[server.group];
  for (GroupId group = 0; group < config.group_count; ++group) {
    if (server_counts[group] >= position_count) continue;
    return make_invalid_argument("group {} has {} servers, but code {} needs {}", group, server_counts[group],
                                 config.code, position_count);
  }
  return layout;
}

}  // namespace batchstore
