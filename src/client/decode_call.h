// Decodes the symbols of one position from the other positions, for a server that repairs itself.
#pragma once

#include "client/read_call.h"

namespace batchstore::client {

struct DecodeArguments {
  Position position = 0;
  std::span<const StripeId> stripes;
  absl::AnyInvocable<void(StripeId, Bytes)> on_symbol;
};

// An attempt's scratch memory is the symbol in its stored form, then the SlotSet of the versions seen so far.
class DecodeCall final : public ReadCall {
 public:
  DecodeCall(ClientContext& context, std::span<const std::unique_ptr<GroupClient>> groups,
             std::shared_ptr<const TableContext> table, DecodeArguments arguments, StatusCallback on_complete)
      : ReadCall(context, groups, std::move(table), arguments.position, std::move(on_complete)),
        arguments_(std::move(arguments)) {}

  size_t get_scratch_bytes(bool /*is_hedge*/) const override { return get_reply_bytes() + sizeof(SlotSet); }
  Bytes add_symbol(ReadAttempt& attempt, Position position, Bytes symbol) override;
  bool verify_attempt(const ReadAttempt& attempt, Bytes content) const override;
  void deliver_attempt(const ReadAttempt& attempt, Bytes content) override;

 private:
  void start() override;
  size_t get_version_offset(Slot slot) const;
  SlotSet get_slots(const ReadAttempt& attempt, Position position) const;

  DecodeArguments arguments_;
};

}  // namespace batchstore::client
