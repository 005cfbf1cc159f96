// The rows of one write call, identified by their indexes in it.
#pragma once

#include <optional>

#include "client/call.h"
#include "placement/placement.h"
#include "protocol/write_messages.h"

namespace batchstore::client {

class WriteSource {
 public:
  struct Row {
    uint32_t index = 0;
    RowLocation location;
  };

  virtual ~WriteSource() = default;
  virtual const Call& get_call() const = 0;
  virtual const WriteOperation& get_operation() const = 0;
  virtual size_t get_id_count() const = 0;
  // Returns what each row counts against a window.
  virtual size_t get_row_cost() const = 0;
  size_t get_call_cost() const { return get_id_count() * get_row_cost(); }
  // Returns the next row of `group`, which must be completed later, or nullopt if none is left.
  virtual std::optional<Row> take_next_row(GroupId group) = 0;
  // Leaves request_id and since unset.
  virtual RowWrite make_row_write(uint32_t index) const = 0;
  // Returns the error for a result that no retry can change, or OK for any other result.
  virtual Status describe_rejection(uint32_t index, const WriteResult& result) const = 0;
  // A primary has answered kLaterIncarnation.
  virtual void verify_incarnation() = 0;
  // After a row has failed, only the attempts that are in doubt are settled.
  virtual bool has_failed() const = 0;
  // `version` is 0 unless the row was written.
  virtual void record_version(uint32_t index, Version version) = 0;
  // Follows record_version of `row_count` rows. May call GroupWriter::remove_source.
  virtual void complete_rows(size_t row_count, Status status) = 0;
};

}  // namespace batchstore::client
