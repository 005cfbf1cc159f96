#include "history/key_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <optional>
#include <set>

namespace batchstore::history {
namespace {

using Kind = KeyOperation::Kind;

bool has_observed(const KeyOperation& read, const KeyOperation& write) {
  if (read.outcome != Outcome::kOk) return false;
  if (write.kind == Kind::kPutState)
    return read.kind == Kind::kReadState && read.value.state == write.write_number;
  if (read.kind != Kind::kRead) return false;
  return write.kind == Kind::kPut ? read.value.row.put == write.write_number
                                  : std::ranges::binary_search(read.value.row.adds, write.write_number);
}

// Returns the time by which the operation has taken effect, or nullopt if it need not have. A write with an
// unknown outcome explains nothing unless a read has observed it.
std::optional<Duration> find_end(const KeyOperation& operation, std::span<const KeyOperation> operations) {
  if (operation.outcome == Outcome::kOk) return operation.end;
  const bool has_value =
      operation.kind == Kind::kPut || operation.kind == Kind::kAdd || operation.kind == Kind::kPutState;
  if (operation.outcome != Outcome::kUnknown || !has_value) return std::nullopt;
  std::optional<Duration> end;
  for (const KeyOperation& read : operations) {
    if (read.end >= operation.start && has_observed(read, operation))
      end = std::min(end.value_or(read.end), read.end);
  }
  return end;
}

// Keeps every way in which the operations so far can have been ordered.
class OrderSearch {
 public:
  explicit OrderSearch(std::span<const KeyOperation> operations) : operations_(operations) {}

  void start_operation(size_t index) { open_.insert(index); }
  // A deletion or restore with an unknown outcome can take effect at any later time, or never.
  void allow_operation(Kind kind) { ++allowed_counts_[kind == Kind::kRestore ? 1 : 0]; }

  bool end_operation(size_t index) {
    std::set<Order> visited = std::exchange(orders_, {});
    std::vector<Order> stack(visited.begin(), visited.end());
    while (!stack.empty()) {
      Order order = std::move(stack.back());
      stack.pop_back();
      if (order.applied.erase(index) != 0) {
        orders_.insert(std::move(order));
        continue;
      }
      for (Order& next : list_successors(order)) {
        if (visited.insert(next).second) stack.push_back(std::move(next));
      }
    }
    open_.erase(index);
    remove_dominated_orders();
    return !orders_.empty();
  }

 private:
  struct Value {
    WriteNumber put = 0;
    std::multiset<WriteNumber> adds;
    WriteNumber state = 0;
    auto operator<=>(const Value&) const = default;
  };
  struct Order {
    Value value;
    Value saved_value;
    std::set<size_t> applied;             // Of the open operations.
    std::array<size_t, 2> used_counts{};  // Of allowed_counts_.
    auto operator<=>(const Order&) const = default;
  };

  static bool apply_operation(const KeyOperation& operation, Order& order) {
    Value& value = order.value;
    switch (operation.kind) {
      case Kind::kRead:
        return value.put == operation.value.row.put &&
               std::ranges::equal(value.adds, operation.value.row.adds);
      case Kind::kReadState:
        return value.state == operation.value.state;
      case Kind::kPut:
        value = {.put = operation.write_number, .state = value.state};
        break;
      case Kind::kAdd:
        value.adds.insert(operation.write_number);
        break;
      case Kind::kPutState:
        value.state = operation.write_number;
        break;
      case Kind::kDelete:
        value = {};
        break;
      case Kind::kSnapshot:
        order.saved_value = value;
        break;
      case Kind::kRestore:
        value = order.saved_value;
        break;
    }
    return true;
  }

  std::vector<Order> list_successors(const Order& order) const {
    std::vector<Order> successors;
    for (const size_t index : open_) {
      Order next = order;
      if (next.applied.insert(index).second && apply_operation(operations_[index], next))
        successors.push_back(std::move(next));
    }
    for (size_t index = 0; index < allowed_counts_.size(); ++index) {
      Order next = order;
      apply_operation({.kind = index == 0 ? Kind::kDelete : Kind::kRestore}, next);
      if (++next.used_counts[index] <= allowed_counts_[index] && next.value != order.value)
        successors.push_back(std::move(next));
    }
    return successors;
  }

  // An order that has used more optional operations than an otherwise equal one explains nothing more.
  void remove_dominated_orders() {
    const Order* previous = nullptr;
    std::erase_if(orders_, [&](const Order& order) {
      const bool is_dominated = previous != nullptr && previous->used_counts[1] <= order.used_counts[1] &&
                                std::tie(previous->value, previous->saved_value, previous->applied) ==
                                    std::tie(order.value, order.saved_value, order.applied);
      if (!is_dominated) previous = &order;
      return is_dominated;
    });
  }

  std::span<const KeyOperation> operations_;
  std::set<size_t> open_;
  std::array<size_t, 2> allowed_counts_{};  // Of deletions and restores.
  std::set<Order> orders_ = {Order{}};
};

}  // namespace

absl::Status check_key_history(std::span<const KeyOperation> operations) {
  enum class EventKind : uint8_t { kStart, kAllowance, kEnd };
  std::set<std::tuple<Duration, EventKind, size_t>> events;
  for (size_t index = 0; index < operations.size(); ++index) {
    const KeyOperation& operation = operations[index];
    if (const std::optional<Duration> end = find_end(operation, operations)) {
      events.emplace(operation.start, EventKind::kStart, index);
      events.emplace(*end, EventKind::kEnd, index);
    } else if (operation.outcome == Outcome::kUnknown &&
               (operation.kind == Kind::kDelete || operation.kind == Kind::kRestore)) {
      events.emplace(operation.start, EventKind::kAllowance, index);
    }
  }
  OrderSearch search(operations);
  for (const auto& [time, kind, index] : events) {
    const KeyOperation& operation = operations[index];
    if (kind == EventKind::kStart) search.start_operation(index);
    if (kind == EventKind::kAllowance) search.allow_operation(operation.kind);
    if (kind != EventKind::kEnd || search.end_operation(index)) continue;
    return absl::InternalError(
        fmt::format("no order explains the read from {} to {} ns: put {}, adds [{}], state {}",
                    operation.start.count(), time.count(), operation.value.row.put,
                    fmt::join(operation.value.row.adds, ", "), operation.value.state));
  }
  return absl::OkStatus();
}

}  // namespace batchstore::history
