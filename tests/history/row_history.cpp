#include "history/row_history.h"

#include <algorithm>
#include <map>
#include <optional>

namespace batchstore::history {
namespace {

// Everything that clients learned about one version.
struct ObservedVersion {
  const RowOperation* writer = nullptr;  // Null if the write was not acknowledged.
  std::vector<const RowOperation*> readers;
  std::optional<RowValue> value;
  // Unacknowledged writes that took effect after the previous observed version, up to this one.
  std::vector<const RowOperation*> unknown_writers;
  // Bounds on the linearization point of the write that produced this version.
  Duration earliest_time = Duration::min();
  Duration latest_time = Duration::max();
};

using VersionMap = std::map<Version, ObservedVersion>;
using VersionIterator = VersionMap::iterator;

absl::Status make_violation(std::string_view cause, const RowOperation& operation,
                            const RowOperation* other = nullptr) {
  return absl::FailedPreconditionError(std::string(cause) + "\n  " + format_operation(operation) +
                                       (other == nullptr ? "" : "\n  " + format_operation(*other)));
}

class HistoryChecker {
 public:
  explicit HistoryChecker(Version initial_version) { versions_[initial_version].value = RowValue{}; }

  absl::Status add_operation(const RowOperation& operation) {
    if (operation.outcome == Outcome::kVersionMismatch) mismatches_.push_back(&operation);
    if (operation.outcome == Outcome::kUnknown && operation.kind != OperationKind::kRead) {
      auto& writes = operation.kind == OperationKind::kAdd ? unknown_adds_ : unknown_puts_;
      writes[operation.write_number] = &operation;
    }
    if (operation.outcome != Outcome::kOk) return absl::OkStatus();
    const bool is_read = operation.kind == OperationKind::kRead;
    if (operation.version < versions_.begin()->first + (is_read ? 0 : 1)) {
      return make_violation("the version is not after the initial one", operation);
    }
    ObservedVersion& observed = versions_[operation.version];
    if (!is_read && observed.writer != nullptr) {
      return make_violation("two writes got the same version", operation, observed.writer);
    }
    if (operation.kind != OperationKind::kAdd) {
      const RowValue& value = is_read ? operation.value : RowValue{operation.write_number};
      if (observed.value && *observed.value != value) {
        return make_violation("one version has two values", operation);
      }
      observed.value = value;
    }
    if (is_read) observed.readers.push_back(&operation);
    if (!is_read) observed.writer = &operation;
    return absl::OkStatus();
  }

  absl::Status check_values() {
    auto last_known = versions_.begin();
    for (auto current = std::next(last_known); current != versions_.end(); ++current) {
      const RowOperation* writer = current->second.writer;
      absl::Status status;
      if (writer != nullptr && writer->kind != OperationKind::kAdd) {
        status = check_expected_version(*writer, current);
      } else if (current->second.value) {
        status = explain_value(last_known, current);
      }
      if (!status.ok()) return status;
      if (current->second.value) last_known = current;
    }
    return absl::OkStatus();
  }

  // Gives each operation the earliest linearization point that the order of versions allows.
  absl::Status check_real_time_order() {
    const RowOperation* last_started = nullptr;
    const auto include_start = [&](const RowOperation* operation) {
      if (last_started == nullptr || operation->start > last_started->start) last_started = operation;
    };
    for (auto& [version, observed] : versions_) {
      std::ranges::for_each(observed.unknown_writers, include_start);
      std::vector<const RowOperation*> operations = observed.readers;
      if (observed.writer != nullptr) {
        include_start(observed.writer);
        operations.push_back(observed.writer);
      }
      if (last_started != nullptr) observed.earliest_time = last_started->start;
      for (const RowOperation* operation : operations) {
        if (operation->end < observed.earliest_time) {
          return make_violation("the first operation ended before the second began, but is ordered after it",
                                *operation, last_started);
        }
        observed.latest_time = std::min(observed.latest_time, operation->end);
      }
      std::ranges::for_each(observed.readers, include_start);
    }
    for (auto later = std::prev(versions_.end()); later != versions_.begin(); --later) {
      Duration& latest_time = std::prev(later)->second.latest_time;
      latest_time = std::min(latest_time, later->second.latest_time);
    }
    versions_.begin()->second.latest_time = Duration::min();
    return absl::OkStatus();
  }

  // A mismatch is wrong if the row must have had the expected version during the whole operation.
  absl::Status check_mismatches() const {
    Duration first_unseen_start = Duration::max();
    for (const auto* writes : {&unknown_puts_, &unknown_adds_}) {
      for (const auto& [number, write] : *writes) {
        first_unseen_start = std::min(first_unseen_start, write->start);
      }
    }
    for (const RowOperation* mismatch : mismatches_) {
      const auto expected = versions_.find(mismatch->expected_version);
      if (expected == versions_.end() || mismatch->start <= expected->second.latest_time) continue;
      Duration next_write_time = first_unseen_start;
      for (auto later = std::next(expected); later != versions_.end(); ++later) {
        const ObservedVersion& observed = later->second;
        for (const RowOperation* write : observed.unknown_writers) {
          next_write_time = std::min(next_write_time, write->start);
        }
        if (later == std::next(expected) && observed.writer != nullptr) {
          next_write_time = std::min(next_write_time, observed.writer->start);
        }
        if (observed.value) break;
      }
      for (const RowOperation* reader : expected->second.readers) {
        next_write_time = std::max(next_write_time, reader->start);
      }
      if (mismatch->end < next_write_time) {
        return make_violation("a compare-and-set failed although the row had its version", *mismatch);
      }
    }
    return absl::OkStatus();
  }

 private:
  static absl::Status check_expected_version(const RowOperation& write, VersionIterator successor) {
    if (write.kind == OperationKind::kCompareAndSet &&
        std::prev(successor)->first != write.expected_version) {
      return make_violation("a compare-and-set replaced another version than the expected one", write);
    }
    return absl::OkStatus();
  }

  // Finds the writes that turned the value of `previous` into that of `current`. The versions between the
  // two are acknowledged adds.
  absl::Status explain_value(VersionIterator previous, VersionIterator current) {
    ObservedVersion& observed = current->second;
    const RowValue& value = *observed.value;
    const RowOperation& reader = *observed.readers.front();
    std::vector<WriteNumber> known_adds = previous->second.value->adds;
    auto first = std::next(previous);
    bool is_written_by_put = false;
    if (value.put != previous->second.value->put) {
      const auto put = unknown_puts_.extract(value.put);
      if (put.empty()) return make_violation("the put was rejected, overwritten or never sent", reader);
      // The put goes just before the first acknowledged add that it did not overwrite.
      while (first != current &&
             !std::ranges::binary_search(value.adds, first->second.writer->write_number)) {
        ++first;
      }
      if (absl::Status status = check_expected_version(*put.mapped(), first); !status.ok()) return status;
      first->second.unknown_writers.push_back(put.mapped());
      known_adds.clear();
      is_written_by_put = first == current;
    }
    for (; first != std::next(current); ++first) {
      if (first->second.writer != nullptr) known_adds.push_back(first->second.writer->write_number);
    }
    std::ranges::sort(known_adds);
    if (!std::ranges::includes(value.adds, known_adds)) return make_violation("an add was lost", reader);

    std::vector<WriteNumber> other_adds;
    std::ranges::set_difference(value.adds, known_adds, std::back_inserter(other_adds));
    for (const WriteNumber number : other_adds) {
      const auto add = unknown_adds_.extract(number);
      if (add.empty()) {
        return make_violation("add #" + std::to_string(number) + " was applied twice, rejected or never sent",
                              reader);
      }
      observed.unknown_writers.push_back(add.mapped());
    }
    if (observed.writer == nullptr && other_adds.empty() && !is_written_by_put) {
      return make_violation("no write produced this version, or one produced two", reader);
    }
    return absl::OkStatus();
  }

  VersionMap versions_;
  // Writes with an unknown outcome that no read has reflected yet.
  std::map<WriteNumber, const RowOperation*> unknown_puts_;
  std::map<WriteNumber, const RowOperation*> unknown_adds_;
  std::vector<const RowOperation*> mismatches_;
};

}  // namespace

absl::Status check_row_history(Version initial_version, std::span<const RowOperation> operations) {
  HistoryChecker checker(initial_version);
  absl::Status status;
  for (const RowOperation& operation : operations) status.Update(checker.add_operation(operation));
  if (status.ok()) status = checker.check_values();
  if (status.ok()) status = checker.check_real_time_order();
  if (status.ok()) status = checker.check_mismatches();
  return status;
}

}  // namespace batchstore::history
