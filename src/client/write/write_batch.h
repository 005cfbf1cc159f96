// Rows of one call that have consecutive request ids, one primary position and the same history of attempts.
#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include "client/write/write_source.h"

namespace batchstore::client {

struct BatchRow {
  uint32_t index = 0;  // In the call.
  Pattern pattern = 0;
  Slot slot = 0;
  bool is_open = true;  // A written row stays in its batch, since its offset gives the request ids.
};

struct WriteBatch {
  WriteSource* source = nullptr;
  std::shared_ptr<std::vector<BatchRow>> storage;  // Shared by the parts of a split batch.
  std::span<BatchRow> rows;
  size_t open_count = 0;
  CommitIndex since = 0;
  uint32_t doubt_count = 0;  // Attempts that may have been applied.
  uint32_t retry_count = 0;
  uint32_t attempt_count = 0;
  bool is_suspended = false;     // See WriteWindow::suspend_rows.
  bool is_excluded = false;      // See WriteWindow::exclude_rows.
  uint32_t repeat_count = 0;     // Attempts that followed an unanswered datagram.
  uint32_t duplicate_count = 0;  // Attempts besides the last that `server` may still answer.
  bool is_refused = false;       // By one of those.
  ReplyCode last_code = ReplyCode::kOk;
  std::optional<ServerId> server;        // That has yet to answer the last attempt.
  ServerId primary = 0;                  // Of the last attempt. If `server` differs, that is a relay.
  Duration send_time{};                  // Of the last attempt.
  Duration loss_time = Duration::max();  // When the last attempt is repeated, unless it is answered.
  Duration due_time{};                   // Of the next attempt, or of the next check for a silent server.

  size_t get_cost() const { return open_count * source->get_row_cost(); }
  const BatchRow& get_first_open_row() const { return *std::ranges::find_if(rows, &BatchRow::is_open); }

  // Moves the rows from `offset` on into the result. Takes O(offset) time.
  WriteBatch split_tail(size_t offset) {
    WriteBatch tail = *this;
    tail.rows = rows.subspan(offset);
    rows = rows.first(offset);
    open_count = static_cast<size_t>(std::ranges::count_if(rows, &BatchRow::is_open));
    tail.open_count -= open_count;
    return tail;
  }
};

}  // namespace batchstore::client
