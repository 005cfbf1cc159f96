// Decides which targets of a group's calls are read next, within the group's ReadWindow. Pure.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "client/read/read_part.h"
#include "client/read/read_window.h"

namespace batchstore::client {

class ReadAdmission {
 public:
  explicit ReadAdmission(const ReadWindow& window) : window_(window) {}

  void add_part(ReadPart& part) { waiting_parts_.emplace(part.options->call, &part); }
  void remove_part(const ReadPart& part) { waiting_parts_.erase(part.options->call); }
  bool has_waiting_parts() const { return !waiting_parts_.empty(); }

  // Calls `start_batch` with the targets of one plan at a time, round-robin over the calls, until the window
  // is full. `start_batch` must add the cost of the reads that it starts to the window.
  void admit_targets(absl::FunctionRef<void(ReadPart&, std::span<ReadTarget>)> start_batch);

 private:
  // Returns no target if `part` must wait.
  std::span<ReadTarget> select_targets(ReadPart& part) const;

  const ReadWindow& window_;
  absl::btree_map<CallId, ReadPart*> waiting_parts_;
  CallId last_admitted_call_ = 0;
};

}  // namespace batchstore::client
