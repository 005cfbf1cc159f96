// Reads one part of one group's stripes from a RowSource, and sends it to the group's servers.
#pragma once

#include "client/import/stripe_reader.h"
#include "client/import/stripe_sender.h"

namespace batchstore::client {

class GroupImport final : public StripeSender {
 public:
  // `on_change` runs when a server answers or fails. The references must outlive the object.
  GroupImport(ClientContext& context, const TableContext& table, const RowSource& source, ImportPart part,
              GroupId group, const GroupView& view, const std::function<void()>& on_change);

  // Encodes and sends stripes until a window is full or a time slice's worth of bytes is sent.
  Status send_stripes();
  bool can_send() const { return !is_sent_ && !is_blocked(); }
  // Returns whether all stripes are sent and all requests answered.
  bool is_complete() const { return is_sent_ && !is_awaiting_servers(); }
  uint64_t get_row_count() const { return row_count_; }
  // Reads a time slice's worth of the sent stripes again. Once all are read, returns whether they are
  // unchanged. Requires is_complete().
  Result<std::optional<bool>> compare_next_stripes();

 private:
  void select_stripes(ImportPart part);

  StripeReader reader_;
  uint64_t row_count_ = 0;
  uint64_t begin_index_ = 0;  // This part's range of the group's stripes.
  uint64_t end_index_ = 0;
  uint64_t sent_hash_ = 0;
  std::optional<uint64_t> second_hash_;
  bool is_sent_ = false;
};

}  // namespace batchstore::client
