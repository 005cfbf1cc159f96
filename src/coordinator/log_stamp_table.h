// The highest durable log stamp that each server of a group has reported. It is kept outside the servers'
// disks and etcd, so it exposes old copies of all of them. See docs/formats/log-stamps.md.
#pragma once

#include <span>

#include "protocol/log_stamp.h"

namespace batchstore {

// A view of words that outlive the process, and that the group's other coordinators on this host may change
// concurrently. Each entry is valid by itself, so any subset of the updates may survive a power loss.
class LogStampTable {
 public:
  static constexpr size_t count_words(size_t server_count) { return kWordsPerEntry * (server_count + 1); }

  // `words` are initially 0. The first one belongs to their owner.
  explicit LogStampTable(std::span<uint64_t> words) : words_(words) {}

  // Does nothing if the server's entry has a later history id.
  void raise_stamp(ServerId server, uint64_t history_id, LogStamp stamp) const;
  // Returns 0 if the server's entry has another history id.
  LogStamp get_stamp(ServerId server, uint64_t history_id) const;
  // Returns the highest history id of all entries, and the highest epoch with that id.
  std::pair<uint64_t, Epoch> find_latest_epoch() const;

  // The last leader that has recorded its commits here. A standby records only samples.
  uint64_t get_leader_id() const;
  void set_leader_id(uint64_t leader_id) const;

 private:
  static constexpr size_t kWordsPerEntry = 2;

  std::span<uint64_t, kWordsPerEntry> get_entry(ServerId server) const;

  std::span<uint64_t> words_;
};

}  // namespace batchstore
