// Encodes one group's stripes of an import and streams them to its servers.
#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>

#include "client/import_stream.h"
#include "client/stripe_encoder.h"
#include "protocol/group_view.h"

namespace batchstore::client {

class GroupImport {
 public:
  // `on_change` runs when a server answers or fails. The references must outlive the object.
  GroupImport(ClientContext& context, const TableContext& table, const RowSource& source, GroupId group,
              const GroupView& view, const std::function<void()>& on_change);

  // Encodes and sends stripes until a window is full or a time slice's worth of bytes is sent.
  Status send_stripes();
  bool can_send() const { return !is_sent_ && blocked_positions_.empty(); }
  bool is_complete() const;
  uint64_t get_row_count() const { return row_count_; }

  // Leaves out the servers that hold up the others, if the group is durable without them.
  void leave_out_stalled_servers();
  // Leaves out the servers that `view` shows as replaced.
  void apply_view(const GroupView& view);
  Status check_durability() const;

 private:
  void update_blocked_positions();
  PositionSet get_left_out_positions() const;
  const StripeEncoder& get_encoder(Pattern pattern);
  Status send_stripe(StripeId stripe, Pattern pattern, const StripeEncoder& encoder);

  ClientContext& context_;
  const TableContext& table_;
  const RowSource& source_;
  GroupId group_;
  std::deque<ImportStream> streams_;  // By position.
  PositionSet blocked_positions_;
  absl::node_hash_map<Pattern, StripeEncoder> encoders_;
  std::vector<std::byte*> symbols_;
  StripeId next_stripe_ = 0;
  uint64_t row_count_ = 0;
  bool is_sent_ = false;
  Duration progress_time_;
};

}  // namespace batchstore::client
