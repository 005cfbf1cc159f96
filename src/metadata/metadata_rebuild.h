// Computes etcd's content from the views and catalogs that the servers have logged.
#pragma once

#include <optional>

#include "config/cluster_layout.h"
#include "protocol/metadata_messages.h"

namespace batchstore {

struct ClusterMetadata {
  std::vector<GroupView>
      views;  // By group. Without members for one that is being added and has had no leader.
  Catalog catalog;
};

// Indexed by ServerId, with nullopt for a silent server. They must be collected while no group has a leader.
using MetadataReplies = std::vector<std::optional<MetadataReply>>;

// Continues the history. Fails if so many servers of a group are silent, empty or old that a later view could
// be unknown, or if the servers contradict each other or `stored`, which is what etcd still has.
absl::StatusOr<ClusterMetadata> compute_metadata(const ClusterConfig& config, const PoolLayouts& layouts,
                                                 const MetadataReplies& replies,
                                                 const ClusterMetadata& stored = {});

struct Adoption {
  uint64_t min_history_id = 0;   // Must exceed all earlier ids, also those that only a coordinator has.
  bool merges_catalogs = false;  // Otherwise groups with different tables are an error.
};

// Like compute_metadata, but begins a new history at the servers' state, however old that is. Its epochs,
// generations and table ids exceed those of `stored`, and each table gets a new incarnation.
absl::StatusOr<ClusterMetadata> compute_adopted_metadata(const ClusterConfig& config,
                                                         const PoolLayouts& layouts, MetadataReplies replies,
                                                         const ClusterMetadata& stored,
                                                         const Adoption& adoption);

}  // namespace batchstore
