// Reads rows of one pool's tables into the caller's buffers.
#pragma once

#include "client/read/read_call.h"
#include "client/row_ids.h"

namespace batchstore::client {

class LookupCall final : public ReadCall {
 public:
  // `tables` has the context of each of `lookups`.
  LookupCall(ClientContext& context, const GroupClients& groups,
             std::span<const std::shared_ptr<const TableContext>> tables, std::span<const TableRows> lookups,
             const LookupOptions& options, StatusCallback on_complete);

 private:
  struct TableLookup {
    std::span<const int64_t> ids;
    MutableBytes rows;
    std::span<uint64_t> versions;
    size_t row_bytes = 0;
    RepeatIndex repeats;
  };

  // A hedge races an attempt that decodes in the caller's buffer, so it needs its own.
  size_t get_scratch_bytes(bool is_hedge) const override { return is_hedge ? get_max_reply_bytes() : 0; }
  std::byte* get_output_address(const ReadTarget& target) const override {
    return get_output(get_lookup(target), target.index).data();
  }
  void prefetch_output(const ReadAttempt& attempt) const override;
  Bytes add_symbol(ReadAttempt& attempt, Position position, Bytes symbol) override;
  bool verify_attempt(const ReadAttempt& attempt, Bytes content) const override;
  void deliver_attempt(const ReadAttempt& attempt, Bytes content) override;

  const TableLookup& get_lookup(const ReadTarget& target) const { return lookups_[target.item.table_index]; }
  static MutableBytes get_output(const TableLookup& lookup, size_t index) {
    return lookup.rows.subspan(index * lookup.row_bytes, lookup.row_bytes);
  }
  // Adds the targets of some further ids of the first table that has any left.
  Status locate_rows();
  void start() override;
  void stop() override;
  void record_phases(const LookupPhases& phases) override {
    if (options_.timing.phases != nullptr) *options_.timing.phases = phases;
  }
  Status get_final_status() const override { return unwritten_status_; }
  void discard_results() override { unwritten_status_ = {}; }
  void write_output(MutableBytes output, Bytes content) const;

  LookupOptions options_;
  absl::InlinedVector<TableLookup, 1> lookups_;
  size_t id_count_ = 0;
  size_t share_id_count_ = 0;  // Of those that start() has processed.
  bool has_large_output_ = false;
  // The first id that start() has not processed.
  size_t next_table_index_ = 0;
  size_t next_id_index_ = 0;
  Status unwritten_status_;  // Set only if reading an unwritten row is an error.
};

}  // namespace batchstore::client
