// The request ids of the most recent committed writes, so that a retry is applied at most once.
#pragma once

#include <optional>

#include "protocol/replication_messages.h"
#include "server/write/recent_entries.h"

namespace batchstore {

class WriteHistory {
 public:
  static constexpr uint64_t kIdsPerEntry = 64;

  // The rows of one request have neighboring ids and one version, so they share entries.
  struct Entry {
    uint64_t first_request_id = 0;  // A multiple of kIdsPerEntry.
    uint64_t id_mask = 0;           // Bit i stands for first_request_id + i.
    Version version = 0;
    CommitIndex index = 0;  // The highest of its writes.

    uint64_t get_hash() const { return mix_bits(first_request_id); }
  };

  // The hash of a DeltaId.
  struct Fingerprint {
    uint64_t hash = 0;

    uint64_t get_hash() const { return hash; }
  };

  static Entry make_entry(const AppliedWrite& write, CommitIndex index);
  static Fingerprint make_fingerprint(const DeltaId& id);

  // It keeps `capacity` entries, and as many fingerprints.
  explicit WriteHistory(size_t capacity) : entries_(capacity), fingerprints_(capacity) {}

  // For a committed delta whose bytes this server has.
  void add_delta(const DeltaId& id, std::span<const AppliedWrite> writes, CommitIndex index);
  void add_entry(const Entry& entry);
  void add_fingerprint(Fingerprint fingerprint) { fingerprints_.add_entry(fingerprint); }
  std::optional<Version> find_version(uint64_t request_id) const;
  // Returns true only if this server has had the bytes of the committed delta `id`.
  bool contains_delta(const DeltaId& id) const;
  // For a server that has discarded its symbols.
  void clear_entries();

  // Declares that writes committed at or before `index` may be missing.
  void truncate_through(CommitIndex index) { truncated_index_ = std::max(truncated_index_, index); }
  CommitIndex get_truncated_index() const { return truncated_index_; }
  const EntryRing<Entry>& get_entries() const { return entries_.get_ring(); }
  const EntryRing<Fingerprint>& get_fingerprints() const { return fingerprints_.get_ring(); }

 private:
  RecentEntries<Entry> entries_;
  RecentEntries<Fingerprint> fingerprints_;
  CommitIndex truncated_index_ = 0;
};

}  // namespace batchstore
