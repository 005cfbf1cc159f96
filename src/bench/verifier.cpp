#include "bench/verifier.h"

#include <algorithm>

#include "bench/row_content.h"
#include "common/bytes.h"

namespace batchstore {
namespace {

constexpr uint64_t kMaxTrackedRows = 1 << 22;
constexpr uint64_t kMaxTrackedVersions = 1 << 22;
// Read start times are rounded down to this, so that readers of a hot row rarely write its record.
constexpr uint64_t kTimeResolution = 256;

}  // namespace

Verifier::Verifier(const VerifierOptions& options)
    : options_(options),
      initial_version_(options.is_sparse ? Version{} : kImportedVersion),
      newest_versions_(std::min(2 * options.row_count, kMaxTrackedRows)),
      version_records_(kMaxTrackedVersions) {}

Verifier::NewestVersion* Verifier::find_newest_version(uint64_t id) const {
  return changed_rows_.may_contain(id) ? newest_versions_.find_entry(id + 1) : nullptr;
}

void Verifier::get_minimum_versions(std::span<const int64_t> ids,
                                    std::span<uint64_t> minimum_versions) const {
  for (size_t index = 0; index < ids.size(); ++index) {
    NewestVersion* newest = find_newest_version(static_cast<uint64_t>(ids[index]));
    minimum_versions[index] = std::max(initial_version_, newest ? load_atomically(newest->version) : 0);
  }
}

std::optional<uint64_t> Verifier::find_valid_tag(uint64_t id, uint64_t version, Bytes row) const {
  if (version == 0) return options_.is_sparse && is_all_zero(row) ? std::optional<uint64_t>(0) : std::nullopt;
  const std::optional<uint64_t> tag = decode_row_tag(id, row);
  return (tag == kImportedTag) == (version == initial_version_) ? tag : std::nullopt;
}

bool Verifier::record_version(const CallRecord& call, size_t index, uint64_t tag, bool is_read,
                              Verdict& verdict) const {
  const auto id = static_cast<uint64_t>(call.ids[index]);
  const uint64_t version = call.versions[index];
  const bool is_observed =
      options_.observed_row_count != 0 && rows_.get_rank(id) < options_.observed_row_count;
  if (version == initial_version_ && !is_observed) return true;
  const uint64_t hash = derive_seed(version, tag) | 1U;
  NewestVersion* newest = find_newest_version(id);
  if (!is_observed && newest && load_atomically(newest->recorded_hash) == hash) return true;

  VersionRecord* record =
      version_records_.find_or_insert_entry(std::max<uint64_t>(derive_seed(id, version), 1));
  if (record && !claim_atomically(record->tag, tag)) return false;
  if (record && is_observed) {
    raise_atomically(record->id, id);
    raise_atomically(record->version, version);
    raise_atomically(record->inverted_first_end_time, ~call.end_time);
    if (is_read) raise_atomically(record->last_read_start_time, call.start_time & -kTimeResolution);
  }
  bool is_tracked = record != nullptr;
  if (version > call.minimum_versions[index]) {
    changed_rows_.insert_key(id);
    newest = newest_versions_.find_or_insert_entry(id + 1);
    if (newest) raise_atomically(newest->version, version);
    is_tracked = is_tracked && newest != nullptr;
  }
  if (!is_observed && record && newest && load_atomically(newest->version) == version)
    std::atomic_ref(newest->recorded_hash).store(hash);
  if (!is_tracked) ++verdict.untracked_rows;
  return true;
}

Verdict Verifier::check_read(const CallRecord& call, MutableBytes rows) const {
  Verdict verdict;
  const size_t row_bytes = rows.size() / call.ids.size();
  for (size_t index = 0; index < call.ids.size(); ++index) {
    const MutableBytes row = rows.subspan(index * row_bytes, row_bytes);
    const auto tag = find_valid_tag(static_cast<uint64_t>(call.ids[index]), call.versions[index], row);
    invalidate_row(row);
    if (!tag || !record_version(call, index, *tag, true, verdict)) {
      ++verdict.wrong_rows;
    } else if (call.versions[index] < call.minimum_versions[index]) {
      ++verdict.stale_rows;
    } else if (call.versions[index] == 0) {
      ++verdict.unwritten_rows;
    }
  }
  return verdict;
}

Verdict Verifier::check_write(const CallRecord& call, uint64_t tag) const {
  Verdict verdict;
  for (size_t index = 0; index < call.ids.size(); ++index) {
    if (call.versions[index] == 0) continue;
    if (call.versions[index] <= call.minimum_versions[index]) {
      ++verdict.stale_rows;
    } else if (!record_version(call, index, tag, false, verdict)) {
      ++verdict.wrong_rows;
    }
  }
  return verdict;
}

std::vector<VersionRecord> Verifier::list_observations() const {
  std::vector<VersionRecord> records;
  std::ranges::copy_if(version_records_.get_entries(), std::back_inserter(records),
                       [](const VersionRecord& record) { return record.inverted_first_end_time != 0; });
  return records;
}

}  // namespace batchstore
