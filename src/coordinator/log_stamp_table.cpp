#include "coordinator/log_stamp_table.h"

#include <algorithm>
#include <atomic>

#include "common/check.h"

namespace batchstore {
namespace {

constexpr size_t kLeaderIdIndex = 1;
constexpr size_t kHistoryIdIndex = 0;  // This and kStampIndex are relative to an entry.
constexpr size_t kStampIndex = 1;

}  // namespace

std::span<uint64_t, LogStampTable::kWordsPerEntry> LogStampTable::get_entry(ServerId server) const {
  BATCHSTORE_CHECK(count_words(server + 1) <= words_.size());
  return words_.subspan(count_words(server)).first<kWordsPerEntry>();
}

void LogStampTable::raise_stamp(ServerId server, uint64_t history_id, LogStamp stamp) const {
  const auto entry = get_entry(server);
  const std::atomic_ref stored_history_id(entry[kHistoryIdIndex]);
  const std::atomic_ref stored_stamp(entry[kStampIndex]);
  if (history_id < stored_history_id) return;
  if (history_id > stored_history_id) {
    stored_stamp = 0;
    stored_history_id = history_id;
  }
  uint64_t previous = stored_stamp;
  while (previous < uint64_t{stamp} && !stored_stamp.compare_exchange_weak(previous, stamp)) {
  }
}

LogStamp LogStampTable::get_stamp(ServerId server, uint64_t history_id) const {
  const auto entry = get_entry(server);
  return std::atomic_ref(entry[kHistoryIdIndex]) == history_id ? std::atomic_ref(entry[kStampIndex]).load()
                                                               : 0;
}

std::pair<uint64_t, Epoch> LogStampTable::find_latest_epoch() const {
  std::pair<uint64_t, Epoch> latest;
  for (ServerId server = 0; count_words(server) < words_.size(); ++server) {
    const uint64_t history_id = std::atomic_ref(get_entry(server)[kHistoryIdIndex]);
    latest = std::max(latest, {history_id, get_stamp_epoch(get_stamp(server, history_id))});
  }
  return latest;
}

uint64_t LogStampTable::get_leader_id() const { return std::atomic_ref(words_[kLeaderIdIndex]); }

void LogStampTable::set_leader_id(uint64_t leader_id) const {
  std::atomic_ref(words_[kLeaderIdIndex]).store(leader_id);
}

}  // namespace batchstore
