#include "server/write/write_history.h"

#include "common/check.h"

namespace batchstore {
namespace {

// A write joins an entry only in the newest 1/16 of the history, so that it is remembered nearly as long.
constexpr size_t kMergedShareDivisor = 16;

}  // namespace

WriteHistory::Entry WriteHistory::make_entry(const AppliedWrite& write, CommitIndex index) {
  const uint64_t offset = write.request_id % kIdsPerEntry;
  return {write.request_id - offset, uint64_t{1} << offset, write.version, index};
}

WriteHistory::Fingerprint WriteHistory::make_fingerprint(const DeltaId& id) {
  return {
      mix_bits(mix_bits(mix_bits(uint64_t{id.row.table} << 32U | id.row.slot) + id.row.stripe) + id.version)};
}

void WriteHistory::add_delta(const DeltaId& id, std::span<const AppliedWrite> writes, CommitIndex index) {
  add_fingerprint(make_fingerprint(id));
  for (const AppliedWrite& write : writes) {
    const Entry added = make_entry(write, index);
    const auto is_match = [&](const Entry& entry) {
      return entry.first_request_id == added.first_request_id && entry.version == added.version;
    };
    const uint64_t number =
        entries_.find_entry(added.get_hash(), is_match, get_entries().capacity / kMergedShareDivisor + 1);
    if (number == 0) {
      add_entry(added);
      continue;
    }
    Entry& entry = entries_.edit_entry(number);
    entry.id_mask |= added.id_mask;
    entry.index = std::max(entry.index, index);
  }
}

void WriteHistory::add_entry(const Entry& entry) {
  const Entry evicted = entries_.add_entry(entry);
  if (evicted.id_mask == 0) return;
  BATCHSTORE_PROBE("history.entry_forgotten");
  truncate_through(evicted.index);
}

std::optional<Version> WriteHistory::find_version(uint64_t request_id) const {
  const Entry key = make_entry({request_id}, 0);
  const uint64_t number = entries_.find_entry(key.get_hash(), [&](const Entry& entry) {
    return entry.first_request_id == key.first_request_id && (entry.id_mask & key.id_mask) != 0;
  });
  return number == 0 ? std::nullopt : std::optional(entries_.get_entry(number).version);
}

bool WriteHistory::contains_delta(const DeltaId& id) const {
  const uint64_t hash = make_fingerprint(id).hash;
  return fingerprints_.find_entry(hash, [&](Fingerprint other) { return other.hash == hash; }) != 0;
}

void WriteHistory::clear_entries() {
  entries_ = RecentEntries<Entry>(get_entries().capacity);
  fingerprints_ = RecentEntries<Fingerprint>(get_fingerprints().capacity);
}

}  // namespace batchstore
