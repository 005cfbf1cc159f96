// A call in progress that owns references to its Python buffers. The client's I/O thread never takes the GIL.
#pragma once

#include <forward_list>

#include "completion_queue.h"
#include "waiting.h"

namespace batchstore::python {

// The memory of a C-contiguous object with the buffer protocol.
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

enum class CallKind : uint8_t { kPut, kAdd, kCompareAndSet, kGradient, kDelete };

// A request is a tuple with the fields of batchstore.table.NativeRequest. Its ids are aligned int64 elements,
// and its versions aligned uint64 elements.
class BufferedOperation {
 public:
  using Timeout = std::optional<double>;  // In seconds.
  using Pointer = std::unique_ptr<BufferedOperation>;

  // A blocking call waits before it returns to Python, where an exception could leave it running.
  static Pointer start_lookups(const Client& client, const nanobind::list& requests, Timeout timeout,
                               bool is_blocking);
  // Like start_lookups for the elements of Client.get_many, without Python's cost per table. Returns the
  // operation and a list of new arrays. Returns None unless each element is a pair of a `table_type` for
  // which `find_native_table` returns a handle, and a contiguous NumPy vector of int64.
  static nanobind::object start_array_lookups(const Client& client, const nanobind::list& elements,
                                              nanobind::handle arrays_module, nanobind::handle table_type,
                                              const nanobind::callable& find_native_table, Timeout timeout,
                                              bool is_blocking);
  static void run_writes(const Client& client, const nanobind::list& requests, Timeout timeout);
  static void run_compare_and_set(const Client& client, const nanobind::tuple& request,
                                  uint64_t expected_version, Timeout timeout);
  // Waits for room in the client's queue. The result holds no buffers, and its destruction cancels nothing.
  static Pointer enqueue_writes(const Client& client, const nanobind::list& requests, Timeout timeout);

  explicit BufferedOperation(Client client) : client_(std::move(client)) {}
  BufferedOperation(const BufferedOperation&) = delete;
  BufferedOperation& operator=(const BufferedOperation&) = delete;
  // Cancels the call before it releases the buffers.
  ~BufferedOperation() {
    if (operation_ && !buffers_.empty()) cancel();
  }

  // Returns false if the call is still in progress after the timeout. Raises the call's error.
  bool wait(Timeout timeout) const;
  bool is_complete() const { return get_operation().wait_for({}).has_value(); }
  void cancel() const;
  CompletionSignal& get_completion_signal() const { return *completion_signal_; }

 private:
  const Operation& get_operation() const;
  CallOptions make_options(Timeout timeout) const;
  template <typename T>
  std::span<T> retain_buffer(nanobind::handle object) {
    if (object.is_none()) return {};
    return buffers_.emplace_front(object, !std::is_const_v<T>).template get_span<T>();
  }
  void submit_lookups(std::span<const TableLookup> lookups, Timeout timeout, bool is_blocking);
  TableWrite retain_write(nanobind::handle request);
  std::vector<TableWrite> retain_writes(const nanobind::list& requests);

  Client client_;  // Keeps the client connected.
  std::forward_list<Buffer> buffers_;
  std::vector<int64_t> id_copies_;
  std::shared_ptr<CompletionSignal> completion_signal_ = std::make_shared<CompletionSignal>();
  std::optional<Operation> operation_;
};

// These raise what a signal handler raises.
void wait_for_queued_writes(const Client& client);
Status flush_interruptibly(const Client& client);
// Raises the error of a queued write.
void flush_client(const Client& client);

// Saturates, so infinity is allowed.
std::chrono::nanoseconds convert_timeout(double seconds);

}  // namespace batchstore::python
