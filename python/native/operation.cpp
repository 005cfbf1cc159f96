#include "operation.h"

#include "common/check.h"

namespace batchstore::python {

namespace nb = nanobind;

std::chrono::nanoseconds convert_timeout(double seconds) {
  constexpr double kMaxSeconds = 1e9;
  return std::chrono::ceil<std::chrono::nanoseconds>(Seconds(std::min(seconds, kMaxSeconds)));
}

Buffer::Buffer(nb::handle object, bool is_writable) {
  if (object.is_none()) return;
  // Without PyBUF_FORMAT, NumPy also exports bfloat16, for which the protocol has no format character.
  const int flags = is_writable ? PyBUF_WRITABLE : PyBUF_SIMPLE;
  if (PyObject_GetBuffer(object.ptr(), &view_, flags) != 0) throw nb::python_error();
}

BufferedOperation::BufferedOperation(Table table, CallKind kind, nb::handle ids, nb::handle rows,
                                     nb::handle versions, std::optional<double> timeout_seconds,
                                     uint64_t expected_version)
    : table_(std::move(table)),
      ids_(ids, false),
      rows_(rows, kind == CallKind::kGet),
      versions_(versions, true),
      operation_(start_call(kind, timeout_seconds, expected_version)) {}

Operation BufferedOperation::start_call(CallKind kind, std::optional<double> timeout_seconds,
                                        uint64_t expected_version) const {
  const auto ids = ids_.get_span<const int64_t>();
  const auto rows = rows_.get_span<std::byte>();
  CallOptions options{.versions = versions_.get_span<uint64_t>()};
  if (timeout_seconds) options.timeout = convert_timeout(*timeout_seconds);
  if (kind == CallKind::kGet) return table_.get_async(ids, rows, std::move(options));
  if (kind == CallKind::kPut) return table_.put_async(ids, rows, std::move(options));
  if (kind == CallKind::kAdd) return table_.add_async(ids, rows, std::move(options));
  BATCHSTORE_CHECK(ids.size() == 1);
  return table_.compare_and_set_async(ids.front(), expected_version, rows, std::move(options));
}

bool BufferedOperation::wait(std::optional<double> timeout_seconds) const {
  // After a fork() by another thread, this copy is never destroyed in the child. So the child never destroys
  // a condition variable that has a waiter, which would block.
  const Operation operation = operation_;  // NOLINT(performance-unnecessary-copy-initialization)
  std::optional<Status> result;
  wait_interruptibly([&](auto timeout) { return (result = operation.wait_for(timeout)).has_value(); },
                     timeout_seconds ? Seconds(*timeout_seconds) : Seconds::max());
  if (result) check_status(*result);
  return result.has_value();
}

void BufferedOperation::cancel() const {
  if (!is_complete()) run_without_gil([operation = operation_] { operation.cancel(); });
}

}  // namespace batchstore::python
