// Encodes stripes of one group, and streams their symbols to the group's servers.
#pragma once

#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>

#include "client/import/import_stream.h"
#include "client/import/stripe_encoder.h"
#include "protocol/group_view.h"

namespace batchstore::client {

class StripeSender {
 public:
  static constexpr Duration kStallTimeout = std::chrono::seconds(5);

  struct Options {
    uint32_t part_count = 1;  // The senders that share each server's window.
    bool has_versions =
        false;  // The symbols are in their stored form, as a migration's destination requires.
    std::span<const uint64_t> expected_stripe_counts;  // By pattern, for the space check of a migration.
  };

  // `on_change` runs when a server answers or fails. `context` and `table` must outlive the object.
  StripeSender(ClientContext& context, const TableContext& table, const Options& options, GroupId group,
               const GroupView& view, const std::function<void()>& on_change);
  StripeSender(const StripeSender&) = delete;
  StripeSender& operator=(const StripeSender&) = delete;

  bool is_awaiting_servers() const;
  // See ImportStream::request_sync.
  void sync_sent_symbols();
  // Asks each server to make the table durable. One that lacks a counted stripe is left out.
  void sync_servers();
  // Leaves out the servers that have held up the others for `timeout`, if the group is durable without them.
  void leave_out_stalled_servers(Duration timeout = kStallTimeout);
  // Leaves out the servers that `view` shows as replaced.
  void apply_view(const GroupView& view);
  Status check_durability() const;

 protected:
  ~StripeSender() = default;

  // Adds to the stripes that the servers must have, from all parts.
  void count_stripes(Pattern pattern, uint64_t count) { pattern_stripe_counts_[pattern] += count; }
  void update_blocked_positions();
  // As of update_blocked_positions and the stripes sent since.
  bool is_blocked() const { return !blocked_positions_.empty(); }
  // Calls `fill_symbol` for the plain symbol of each slot. Returns the size of all the stripe's symbols.
  size_t send_stripe(StripeId stripe, absl::FunctionRef<void(Slot, MutableBytes)> fill_symbol);
  void flush_symbols();

  ClientContext& context_;
  const TableContext& table_;
  const GroupId group_;
  Duration progress_time_;

 private:
  uint64_t count_symbols(std::span<const uint64_t> stripe_counts, Position position) const;
  PositionSet get_left_out_positions() const;
  const StripeEncoder& get_encoder(Pattern pattern);

  const ImportShape shape_;
  std::deque<ImportStream> streams_;  // By position.
  PositionSet blocked_positions_;
  absl::node_hash_map<Pattern, StripeEncoder> encoders_;
  std::vector<std::byte*> symbols_;
  std::vector<uint64_t> pattern_stripe_counts_;
};

}  // namespace batchstore::client
