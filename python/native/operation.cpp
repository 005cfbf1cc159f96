#include "operation.h"

#include <nanobind/stl/unique_ptr.h>

#include "client/api/row_calls.h"
#include "common/check.h"
#include "numpy_arrays.h"

namespace batchstore::python {

namespace nb = nanobind;

namespace {

// The indexes of the fields of a request.
constexpr size_t kTableField = 0;
constexpr size_t kIdsField = 1;
constexpr size_t kValuesField = 2;
constexpr size_t kVersionsField = 3;
constexpr size_t kUsesCacheField = 4;  // Of a lookup. The following are those of a write.
constexpr size_t kKindField = 4;
constexpr size_t kStepField = 5;
constexpr size_t kOptimizerStateField = 6;
constexpr size_t kKeptStatePartsField = 7;
constexpr size_t kIncarnationField = 8;

// Afterwards, Client::enqueue_writes need not read the catalog.
void check_id_range_interruptibly(const TableWrite& write, Duration timeout) {
  if (!client::requires_larger_table(*write.table.get_state().binding->get_spec(), write.ids)) return;
  check_status(client::validate_write(write));
  check_status(run_interruptibly([table = write.table, ids = std::vector(write.ids.begin(), write.ids.end()),
                                  timeout] { return client::check_id_range(table, ids, timeout); }));
}

}  // namespace

std::chrono::nanoseconds convert_timeout(double seconds) {
  constexpr double kMaxSeconds = 1e9;
  return std::chrono::ceil<std::chrono::nanoseconds>(Seconds(std::min(seconds, kMaxSeconds)));
}

Buffer::Buffer(nb::handle object, bool is_writable) {
  // Without PyBUF_FORMAT, NumPy also exports bfloat16, for which the protocol has no format character.
  const int flags = is_writable ? PyBUF_WRITABLE : PyBUF_SIMPLE;
  if (PyObject_GetBuffer(object.ptr(), &view_, flags) != 0) throw nb::python_error();
}

const Operation& BufferedOperation::get_operation() const {
  BATCHSTORE_CHECK(operation_.has_value());
  return *operation_;
}

CallOptions BufferedOperation::make_options(Timeout timeout) const {
  CallOptions options{.on_complete = client::InternalCallback{
                          [signal = completion_signal_](const Status&) { signal->notify_subscribers(); }}};
  if (timeout) options.timeout = convert_timeout(*timeout);
  return options;
}

TableWrite BufferedOperation::retain_write(nb::handle request) {
  const auto kind = nb::cast<CallKind>(request[kKindField]);
  TableWrite write{
      nb::cast<Table>(request[kTableField]), kind == CallKind::kAdd ? WriteType::kAdd : WriteType::kPut,
      retain_buffer<const int64_t>(request[kIdsField]), retain_buffer<const std::byte>(request[kValuesField]),
      retain_buffer<uint64_t>(request[kVersionsField])};
  write.kept_state_parts = nb::cast<uint8_t>(request[kKeptStatePartsField]);
  write.incarnation = nb::cast<uint64_t>(request[kIncarnationField]);
  if (kind == CallKind::kDelete) write.type = WriteType::kDelete;
  if (kind != CallKind::kGradient) return write;
  write.type = WriteType::kGradient;
  write.step = nb::cast<OptimizerStep>(request[kStepField]);
  if (const nb::object state = request[kOptimizerStateField]; !state.is_none())
    write.optimizer_state = nb::cast<Table>(state);
  return write;
}

std::vector<TableWrite> BufferedOperation::retain_writes(const nb::list& requests) {
  std::vector<TableWrite> writes;
  for (const nb::handle request : requests) writes.push_back(retain_write(request));
  return writes;
}

BufferedOperation::Pointer BufferedOperation::start_lookups(const Client& client, const nb::list& requests,
                                                            Timeout timeout, bool is_blocking) {
  auto result = std::make_unique<BufferedOperation>(client);
  std::vector<TableLookup> lookups;
  for (const nb::handle request : requests) {
    lookups.push_back(
        {nb::cast<Table>(request[kTableField]), result->retain_buffer<const int64_t>(request[kIdsField]),
         result->retain_buffer<std::byte>(request[kValuesField]),
         result->retain_buffer<uint64_t>(request[kVersionsField]), nb::cast<bool>(request[kUsesCacheField])});
  }
  result->submit_lookups(lookups, timeout, is_blocking);
  return result;
}

nb::object BufferedOperation::start_array_lookups(const Client& client, const nb::list& elements,
                                                  nb::handle arrays_module, nb::handle table_type,
                                                  const nb::callable& find_native_table, Timeout timeout,
                                                  bool is_blocking) {
  auto result = std::make_unique<BufferedOperation>(client);
  NumpyArrays arrays(arrays_module);
  std::vector<TableLookup> lookups;
  std::vector<size_t> id_counts;
  lookups.reserve(elements.size());
  nb::list outputs;
  for (const nb::handle element : elements) {
    if (!PyTuple_CheckExact(element.ptr()) || PyTuple_Size(element.ptr()) != 2) return nb::none();
    const std::optional<size_t> id_count =
        arrays.append_ids(PyTuple_GetItem(element.ptr(), kIdsField), result->id_copies_);
    if (!id_count) return nb::none();
    const nb::handle python_table = PyTuple_GetItem(element.ptr(), kTableField);
    if (!python_table.type().is(table_type)) return nb::none();
    const nb::object handle = find_native_table(python_table);
    if (handle.is_none()) return nb::none();
    const auto& table = nb::cast<const Table&>(handle);
    const nb::object rows = arrays.allocate_rows(*id_count, table.get_info().options);
    outputs.append(rows);
    lookups.push_back({table, {}, result->retain_buffer<std::byte>(rows)});
    id_counts.push_back(*id_count);
  }
  std::span<const int64_t> ids = result->id_copies_;
  for (size_t index = 0; index < lookups.size(); ++index)
    lookups[index].ids = std::exchange(ids, ids.subspan(id_counts[index])).first(id_counts[index]);
  result->submit_lookups(lookups, timeout, is_blocking);
  return nb::make_tuple(nb::cast(std::move(result)), outputs);
}

void BufferedOperation::submit_lookups(std::span<const TableLookup> lookups, Timeout timeout,
                                       bool is_blocking) {
  operation_ = client_.get_many_async(lookups, make_options(timeout));
  if (is_blocking) wait(std::nullopt);
}

void BufferedOperation::run_writes(const Client& client, const nb::list& requests, Timeout timeout) {
  auto result = std::make_unique<BufferedOperation>(client);
  result->operation_ =
      client.write_many_async(result->retain_writes(requests), result->make_options(timeout));
  result->wait(std::nullopt);
}

void BufferedOperation::run_compare_and_set(const Client& client, const nb::tuple& request,
                                            uint64_t expected_version, Timeout timeout) {
  auto result = std::make_unique<BufferedOperation>(client);
  const TableWrite write = result->retain_write(request);
  BATCHSTORE_CHECK(write.ids.size() == 1);
  CallOptions options = result->make_options(timeout);
  result->operation_ = client::submit_compare_and_set(write, expected_version, options);
  result->wait(std::nullopt);
}

BufferedOperation::Pointer BufferedOperation::enqueue_writes(const Client& client, const nb::list& requests,
                                                             Timeout timeout) {
  auto result = std::make_unique<BufferedOperation>(client);
  std::vector<TableWrite> writes = result->retain_writes(requests);
  for (TableWrite& write : writes) {
    write.versions = {};
    check_id_range_interruptibly(write, timeout ? convert_timeout(*timeout) : client.get_options().timeout);
  }
  wait_interruptibly([&](auto slice) { return client.get_state().write_queue.wait_for_capacity(slice); });
  Result<Operation> operation = Status{};
  run_without_gil([&] { operation = client.enqueue_writes(writes, result->make_options(timeout)); });
  result->buffers_.clear();
  result->operation_ = get_value(std::move(operation));
  return result;
}

void wait_for_queued_writes(const Client& client) {
  wait_interruptibly([&](auto slice) { return client.wait_for_queued_writes(0, slice); });
}

Status flush_interruptibly(const Client& client) {
  wait_for_queued_writes(client);
  Status status;
  run_without_gil([&] { status = client.flush(); });
  return status;
}

void flush_client(const Client& client) { check_status(flush_interruptibly(client)); }

bool BufferedOperation::wait(Timeout timeout) const {
  // After a fork() by another thread, this copy is never destroyed in the child. So the child never destroys
  // a condition variable that has a waiter, which would block.
  const Operation operation = get_operation();  // NOLINT(performance-unnecessary-copy-initialization)
  std::optional<Status> result;
  wait_interruptibly([&](auto slice) { return (result = operation.wait_for(slice)).has_value(); },
                     timeout ? Seconds(*timeout) : Seconds::max());
  if (result) check_status(*result);
  return result.has_value();
}

void BufferedOperation::cancel() const {
  if (!is_complete()) run_without_gil([operation = get_operation()] { operation.cancel(); });
}

}  // namespace batchstore::python
