// Reads the rows or optimizer states of keys, in rounds. A round is one lookup for all tables: the data rows
// whose entries are known, and the index pages of the other keys.
#pragma once

#include "client/keyed/keyed_call.h"
#include "client/row_ids.h"

namespace batchstore::client {

class KeyedLookupCall final : public KeyedCall {
 public:
  struct Request {
    std::shared_ptr<const TableContext> table;
    std::shared_ptr<const TableContext> state;  // If set, the call reads this optimizer state of `table`.
    std::span<const int64_t> keys;
    MutableBytes rows;
    std::span<uint64_t> versions;
  };

  KeyedLookupCall(const KeyedContext& context, std::vector<Request> requests, const LookupOptions& options,
                  Duration deadline, StatusCallback on_complete);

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
    explicit Lookup(Request lookup_request);

    Request request;
    const TableContext& source;  // Of the caller's rows.
    KeyLayout layout;
    size_t slice_begin = 0;
    size_t slice_end = 0;
    RepeatIndex repeats;
    std::vector<Read> data_reads;
    std::vector<Read> page_reads;
    std::vector<int64_t> ids;  // Of data_reads, and then of page_reads.
    Output output;
    Output state_output;

    uint64_t get_key(uint32_t index) const {
      return static_cast<uint64_t>(request.keys[slice_begin + index]);
    }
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

  LookupOptions options_;
  std::vector<Lookup> lookups_;
  GenerationRange generations_;  // Of all rounds.
  LookupPhases round_phases_;
  LookupPhases phases_;
  Status result_;  // An error that lets the other keys complete.
};

}  // namespace batchstore::client
