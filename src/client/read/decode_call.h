// Decodes the symbols of one position from the other positions, for a server that repairs itself.
#pragma once

#include "client/read/read_call.h"

namespace batchstore::client {

struct DecodeArguments {
  Position position = 0;
  std::span<const StripeId> stripes;
  absl::AnyInvocable<void(StripeId, Bytes)> on_symbol;
};

// An attempt's scratch memory is the symbol in its stored form, then the SlotSet of the versions seen so far.
class DecodeCall final : public ReadCall {
 public:
  DecodeCall(ClientContext& context, const GroupClients& groups,
             const std::shared_ptr<const TableContext>& table, DecodeArguments arguments,
             StatusCallback on_complete)
      : ReadCall(context, groups,
                 {.tables = {{table, get_symbol_bytes(table->row_bytes,
                                                      table->layout->get_parameters().slot_count)}},
                  .with_versions = true,
                  .is_background = true,
                  .excluded_position = arguments.position},
                 std::move(on_complete)),
        arguments_(std::move(arguments)) {}

 private:
  size_t get_scratch_bytes(bool /*is_hedge*/) const override {
    return get_max_reply_bytes() + sizeof(SlotSet);
  }
  Bytes add_symbol(ReadAttempt& attempt, Position position, Bytes symbol) override;
  bool verify_attempt(const ReadAttempt& attempt, Bytes content) const override;
  void deliver_attempt(const ReadAttempt& attempt, Bytes content) override;

  void start() override;
  size_t get_version_offset(Slot slot) const;
  SlotSet get_slots(const ReadAttempt& attempt, Position position) const;

  DecodeArguments arguments_;
};

}  // namespace batchstore::client
