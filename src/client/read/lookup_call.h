// Reads rows into the caller's buffer.
#pragma once

#include "client/read/read_call.h"
#include "client/row_ids.h"

namespace batchstore::client {

class LookupCall final : public ReadCall {
 public:
  LookupCall(ClientContext& context, const GroupClients& groups,
             const std::shared_ptr<const TableContext>& table, const LookupArguments& arguments,
             StatusCallback on_complete)
      : ReadCall(context, groups,
                 {.table = table,
                  .reply_bytes = get_record_bytes(table->row_bytes),
                  .is_background = arguments.is_background,
                  .uses_cache = context.options.cache_bytes != 0 && !arguments.is_background,
                  .allows_copies = !arguments.is_background},
                 std::move(on_complete)),
        arguments_(arguments) {
    if (arguments.timing.phases != nullptr) get_phase_timer().start_probe();
    get_phase_timer().add_queue_time(arguments.timing.queue_time, arguments.timing.late_time);
  }

 private:
  // A hedge races an attempt that decodes in the caller's buffer, so it needs its own.
  size_t get_scratch_bytes(bool is_hedge) const override { return is_hedge ? get_table().row_bytes : 0; }
  std::byte* get_output_address(const ReadTarget& target) const override {
    return get_output(target.index).data();
  }
  void prefetch_output(const ReadAttempt& attempt) const override;
  Bytes add_symbol(ReadAttempt& attempt, Position position, Bytes symbol) override;
  bool verify_attempt(const ReadAttempt& attempt, Bytes content) const override;
  void deliver_attempt(const ReadAttempt& attempt, Bytes content) override;

  // Fills the output of the id at `index` and of its repeats.
  void deliver_row(uint32_t index, Bytes content, Version version);
  void start() override;
  void stop() override;
  void record_phases(const LookupPhases& phases) override {
    if (arguments_.timing.phases != nullptr) *arguments_.timing.phases = phases;
  }
  Status get_final_status() const override;
  void discard_results() override { unwritten_id_.reset(); }
  bool has_large_output() const;
  void write_output(MutableBytes output, Bytes content) const;
  MutableBytes get_output(size_t index) const;

  LookupArguments arguments_;
  RepeatIndex repeats_;
  size_t located_count_ = 0;             // Of the ids that start() has processed.
  std::optional<int64_t> unwritten_id_;  // Set only if reading an unwritten row is an error.
};

}  // namespace batchstore::client
