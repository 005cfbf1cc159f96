// A call in progress that owns references to its Python buffers. The client's I/O thread never takes the GIL.
#pragma once

#include "waiting.h"

namespace batchstore::python {

// The memory of a C-contiguous object with the buffer protocol. None is an empty buffer.
class Buffer {
 public:
  Buffer(nanobind::handle object, bool is_writable);
  Buffer(const Buffer&) = delete;
  Buffer& operator=(const Buffer&) = delete;
  ~Buffer() { PyBuffer_Release(&view_); }

  template <typename T>
  std::span<T> get_span() const {
    return {static_cast<T*>(view_.buf), static_cast<size_t>(view_.len) / sizeof(T)};
  }

 private:
  Py_buffer view_{};
};

enum class CallKind : uint8_t { kGet, kPut, kAdd, kCompareAndSet };

class BufferedOperation {
 public:
  // `ids` holds aligned int64 elements, and `versions` aligned uint64 elements.
  BufferedOperation(Table table, CallKind kind, nanobind::handle ids, nanobind::handle rows,
                    nanobind::handle versions, std::optional<double> timeout_seconds,
                    uint64_t expected_version);
  BufferedOperation(const BufferedOperation&) = delete;
  BufferedOperation& operator=(const BufferedOperation&) = delete;
  // Cancels the call before it releases the buffers.
  ~BufferedOperation() { cancel(); }

  // Returns false if the call is still in progress after the timeout. Raises the call's error.
  bool wait(std::optional<double> timeout_seconds) const;
  bool is_complete() const { return operation_.wait_for({}).has_value(); }
  void cancel() const;

 private:
  Operation start_call(CallKind kind, std::optional<double> timeout_seconds, uint64_t expected_version) const;

  Table table_;  // Keeps the client connected.
  Buffer ids_;
  Buffer rows_;
  Buffer versions_;
  Operation operation_;
};

// Saturates, so infinity is allowed.
std::chrono::nanoseconds convert_timeout(double seconds);

}  // namespace batchstore::python
