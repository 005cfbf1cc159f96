// Compares this server's digests of some buckets with those of a recovery set per bucket, or lists the
// buckets in which any of those servers has content.
#pragma once

#include <absl/container/btree_map.h>

#include "protocol/digest_messages.h"
#include "server/peer_links.h"
#include "server/state/replica.h"

namespace batchstore {

// `differences` is the result of a comparison of `buckets` with DigestKind::kTags.
std::vector<StripeId> list_differing_stripes(const Placement& placement, std::span<const uint64_t> buckets,
                                             std::span<const uint64_t> differences);

class DigestComparison {
 public:
  // Receives one element per bucket, or per stripe of each bucket, that is nonzero where this server differs.
  // For kUsedBuckets it receives the union of the lists, in their format. It receives nothing if the
  // comparison failed and should be repeated later.
  using ResultCallback = absl::AnyInvocable<void(std::vector<uint64_t>)>;

  DigestComparison(const ServerContext& context, Replica& replica, PeerLinks& links);

  // At most one comparison runs at a time. `on_result` never runs inline.
  void start(const TableEntry& table, std::span<const uint64_t> buckets, DigestKind kind,
             ResultCallback on_result);
  void cancel();
  bool is_running() const { return on_result_ != nullptr; }
  // Returns whether the readable peers include a recovery set for each symbol of this server.
  bool has_recovery_sets() const;

  // For each bucket of the last comparison with kBucketDigests, the most symbols that one of its peers
  // stores.
  std::span<const uint16_t> get_symbol_counts() const { return symbol_counts_; }
  // Returns the symbol count of the peer that has answered last.
  uint64_t get_peer_symbol_count() const { return peer_symbol_count_; }

  void handle_reply(Position peer, const DigestReply& reply);

 private:
  bool assign_buckets(const TableEntry& table, std::span<const uint64_t> buckets);
  bool assign_all_patterns();
  std::optional<PositionSet> find_recovery_set(Pattern pattern, PositionSet down) const;
  void add_values(Position source, std::span<const uint64_t> values);
  void merge_bucket_list(std::span<const uint64_t> buckets);
  void finish();

  const ServerContext& context_;
  Replica& replica_;
  PeerLinks& links_;
  std::unique_ptr<Timer> timer_;
  uint64_t request_id_ = 0;
  DigestKind kind_ = DigestKind::kBucketDigests;
  size_t digests_per_bucket_ = 1;
  absl::btree_map<Position, std::vector<size_t>> awaited_;  // The bucket indexes asked of each server.
  std::vector<uint64_t> result_;
  std::vector<uint16_t> symbol_counts_;
  uint64_t peer_symbol_count_ = 0;
  PositionSet avoided_;  // Peers that failed a comparison.
  ResultCallback on_result_;
};

}  // namespace batchstore
