// The preconditions of a rebuild of etcd's content: it must not mix histories or drop a table that may be in
// use.
#pragma once

#include "metadata/metadata_rebuild.h"

namespace batchstore {

// Indexed by ServerId, with nullopt for a silent server.
using MetadataReplies = std::vector<std::optional<MetadataReply>>;

// Fails if the views or catalogs of two servers of one group have diverged, and names the smaller side.
absl::Status check_single_history(const ClusterConfig& config, const MetadataReplies& replies);

// Fails if a server that gets none of the rebuilt `views` has a later catalog than `stored` and all members.
// It may have missed a cold copy, and no member has the rows of its tables.
absl::Status check_catalog_on_members(const ClusterConfig& config, const MetadataReplies& replies,
                                      std::span<const GroupView> views, const Catalog& stored);

// Fails if `stored` and all servers of one group agree on other tables than `rebuilt` has. They may be a cold
// copy that the other groups have missed.
absl::Status check_groups_agree(const ClusterConfig& config, const MetadataReplies& replies,
                                const Catalog& stored, const Catalog& rebuilt);

// Fails if `rebuilt` lacks a published table of `stored`, unless the servers show that its drop has
// completed.
absl::Status check_tables_kept(const ClusterConfig& config, const LayoutParameters& parameters,
                               const MetadataReplies& replies, const Catalog& stored, const Catalog& rebuilt);

}  // namespace batchstore
