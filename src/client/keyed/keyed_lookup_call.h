// Reads the rows or optimizer states of keys, in rounds. A round is one lookup for all tables: the data rows
// whose entries are known, and the index pages of the other keys.
#pragma once

#include "client/keyed/keyed_call.h"
#include "client/row_ids.h"

namespace batchstore::client {

class KeyedLookupCall final : public KeyedCall {
 public:
  KeyedLookupCall(ClientContext& context, IndexCache& cache, StoredRowReader& reader,
                  std::span<const TableRows> requests, const LookupOptions& options, Duration deadline,
                  StatusCallback on_complete);

 private:
  struct Read {
    uint32_t index = 0;  // In the slice.
    uint16_t level = 0;  // Of a page.
    // For a data row: its entry was read during this call, so the key is missing unless the row has it.
    bool is_conclusive = false;
    uint64_t row = 0;
  };

  struct Output {
    // Unlike a Buffer, it is not initialized.
    std::unique_ptr<std::byte[]> rows;  // NOLINT(modernize-avoid-c-arrays)
    std::vector<uint64_t> versions;
  };

  struct Lookup {
    explicit Lookup(const TableRows& table_rows);

    TableSpec table;
    std::optional<TableSpec> state;  // If set, the call reads this optimizer state of `table`.
    std::span<const int64_t> keys;
    MutableBytes rows;
    std::span<uint64_t> versions;
    KeyLayout layout;
    uint64_t index_id = IndexCache::get_index_id(table);
    size_t slice_begin = 0;
    size_t slice_end = 0;
    RepeatIndex repeats;
    std::vector<Read> data_reads;
    std::vector<Read> page_reads;
    std::vector<int64_t> ids;  // Of data_reads, and then of page_reads.
    Output output;
    Output state_output;

    const TableSpec& get_source() const { return state ? *state : table; }
    uint64_t get_key(uint32_t index) const { return static_cast<uint64_t>(keys[slice_begin + index]); }
  };

  // What a round uses, possibly on other threads, until its callback. That may be after the call's end.
  struct Round {
    std::vector<Lookup> lookups;
    GenerationRange generations;
    LookupPhases phases;
  };

  void start() override;
  void stop() override;
  Status describe_timeout() const override;

  void start_slice(Lookup& lookup);
  void start_round();
  void finish_round(Status status);
  void handle_page(Lookup& lookup, const Read& read, Bytes stored_row, Version version);
  void handle_data_row(Lookup& lookup, const Read& read, size_t output_index);
  static void add_page_read(Lookup& lookup, uint32_t index, uint32_t level);
  void deliver_missing_key(const Lookup& lookup, uint32_t index);
  // An empty `content` stands for the initial one.
  static void deliver_row(const Lookup& lookup, uint32_t index, Bytes content, Version version);

  StoredRowReader& reader_;
  LookupOptions options_;
  const std::shared_ptr<Round> round_ = std::make_shared<Round>();
  std::vector<Lookup>& lookups_ = round_->lookups;
  CallId round_call_ = 0;
  GenerationRange generations_;  // These two cover all rounds that have ended.
  LookupPhases phases_;
  Status result_;  // An error that lets the other keys complete.
};

}  // namespace batchstore::client
