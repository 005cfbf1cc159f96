#include <fmt/ranges.h>

#include <array>

#include "history/row_history.h"

namespace batchstore::history {
namespace {

std::string format_version(Version version) {
  return fmt::format("{}.{}", get_stamp_epoch(version), static_cast<uint32_t>(version));
}

}  // namespace

std::string format_operation(const RowOperation& operation) {
  static constexpr std::array kKindNames = {"read", "put", "add", "compare-and-set"};
  static constexpr std::array kOutcomeNames = {"ok", "rejected", "version mismatch", "outcome unknown"};
  using Seconds = std::chrono::duration<double>;
  std::string text = fmt::format("[{:.6f}, {:.6f}] client {} {}", Seconds(operation.start).count(),
                                 Seconds(operation.end).count(), operation.client,
                                 kKindNames.at(static_cast<size_t>(operation.kind)));
  if (operation.kind != OperationKind::kRead) text += fmt::format(" #{}", operation.write_number);
  if (operation.kind == OperationKind::kCompareAndSet) {
    text += " expecting " + format_version(operation.expected_version);
  }
  text += fmt::format(": {}", kOutcomeNames.at(static_cast<size_t>(operation.outcome)));
  if (operation.outcome != Outcome::kOk) return text;
  text += ", version " + format_version(operation.version);
  if (operation.kind != OperationKind::kRead) return text;
  return text + fmt::format(", put #{} with adds {}", operation.value.put, operation.value.adds);
}

}  // namespace batchstore::history
