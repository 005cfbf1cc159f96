#include "bench/worker.h"

#include <sys/mman.h>

#include <algorithm>
#include <ctime>
#include <memory>
#include <random>

#include "bench/row_content.h"
#include "client/api/callback_thread.h"
#include "client/api/split_policy.h"

namespace batchstore {
namespace {

// Open-loop limits per stream. A request beyond them waits, and its latency includes the wait.
constexpr size_t kMaxCallsInFlight = 1024;
constexpr size_t kMinCallsInFlight = 2;
constexpr size_t kBufferBytesOfAllWorkers = size_t{1} << 31U;
constexpr size_t kMaxBufferBytesPerWorker = size_t{128} << 20U;
// A lookup fails without starting if only this fraction of its timeout remains. Under overload, the worker's
// queue would otherwise start every lookup just before its deadline, and none would complete.
constexpr int kMinTimeoutDivisor = 5;
// Bounds the delay until a worker notices an abort, or replaces a failed call of a closed loop.
constexpr Duration kMaxSleep = std::chrono::milliseconds(100);

Duration get_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// Discards the content. Like NumPy's large arrays, the buffer asks for huge pages.
void grow_buffer(Buffer& buffer, size_t size) {
  constexpr size_t kHugePageBytes = size_t{2} << 20U;
  if (buffer.size() >= size) return;
  buffer = Buffer();
  buffer.reserve(size);
  void* start = buffer.data();
  if (size_t length = size; std::align(kHugePageBytes, kHugePageBytes, start, length) != nullptr)
    madvise(start, length, MADV_HUGEPAGE);
  buffer.resize(size);
}

}  // namespace

uint64_t draw_entropy() {
  std::random_device device;
  return uint64_t{device()} << 32U | device();
}

Worker::Worker(const BenchContext& context, uint32_t index, Client client, Table table)
    : context_(context),
      index_(index),
      max_rows_in_flight_(
          std::min(kBufferBytesOfAllWorkers / context.options.worker_count, kMaxBufferBytesPerWorker) /
          context.options.row_bytes),
      tags_(draw_entropy()),
      client_(std::move(client)),
      table_(std::move(table)) {
  // The page faults of the first lookup's buffer would count as its latency.
  const BenchOptions& options = context.options;
  if (!options.trace) {
    grow_buffer(add_idle_call(RequestKind::kRead).rows,
                size_t{options.loads.front().batch_size} * options.row_bytes);
  }
}

Worker::Call& Worker::add_idle_call(RequestKind kind) {
  return *get_idle_calls(kind).emplace_back(calls_.emplace_back(std::make_unique<Call>()).get());
}

void Worker::run_phase(const Phase& phase) {
  const ClientStatistics initial_statistics = client_.get_statistics();
  const Duration initial_cpu_time = get_cpu_time();
  std::unique_lock lock(mutex_);
  phase_ = phase;
  for (const RequestKind kind : {RequestKind::kRead, RequestKind::kWrite, RequestKind::kBurst}) {
    Stream& stream = streams_[static_cast<size_t>(kind)];
    stream = {kind, make_request_source(context_.options, phase, index_, kind)};
    stream.has_next_request = stream.source(stream.next_request);
  }
  while (true) {
    for (Stream& stream : streams_) {
      Call* call = take_due_call(stream, get_phase_time());
      if (call == nullptr) continue;
      const bool is_open_loop = !is_closed_loop(stream);
      lock.unlock();
      start_call(*call);
      // Only now, so that drawing the ids does not delay the call. No other thread uses an open loop's
      // source.
      const bool has_next_request = is_open_loop && stream.source(stream.next_request);
      lock.lock();
      if (is_open_loop) stream.has_next_request = has_next_request;
    }
    const Duration now = get_phase_time();
    const std::optional<Duration> wake_time = find_wake_time(now);
    if (!wake_time) break;
    if (*wake_time > now) capacity_changed_.wait_for(lock, *wake_time - now);
  }
  lock.unlock();
  context_.measurements.record_usage(initial_statistics, client_.get_statistics(),
                                     get_cpu_time() - initial_cpu_time);
}

bool Worker::is_closed_loop(const Stream& stream) const {
  return stream.kind == RequestKind::kRead && phase_.load.in_flight != 0;
}

bool Worker::is_at_limit(const Stream& stream) const {
  if (is_closed_loop(stream)) return stream.call_count >= phase_.load.in_flight;
  return stream.call_count >= kMaxCallsInFlight ||
         (stream.call_count >= kMinCallsInFlight && stream.row_count >= max_rows_in_flight_);
}

Worker::Call* Worker::take_due_call(Stream& stream, Duration now) {
  if (load_atomically(context_.measurements.get_totals().is_aborted) != 0 ||
      (is_closed_loop(stream) && now >= phase_.get_duration())) {
    stream.has_next_request = false;
  }
  if (!stream.has_next_request || stream.next_request.time > now || is_at_limit(stream)) return nullptr;
  std::vector<Call*>& idle_calls = get_idle_calls(stream.kind);
  Call* call = idle_calls.empty() ? &add_idle_call(stream.kind) : idle_calls.back();
  idle_calls.pop_back();
  call->stream = &stream;
  call->kind = stream.kind;
  call->tag = tags_.draw_bits() | 2U;  // Neither 0 nor kImportedTag.
  std::swap(call->request, stream.next_request);
  ++stream.call_count;
  stream.row_count += call->request.ids.size();
  if (is_closed_loop(stream)) {
    stream.has_next_request = stream.source(stream.next_request);
    call->request.time = get_phase_time();
  }
  return call;
}

void Worker::release_call(Call& call) {
  --call.stream->call_count;
  call.stream->row_count -= call.request.ids.size();
  get_idle_calls(call.stream->kind).push_back(&call);
}

// Returns nullopt once the phase is complete.
std::optional<Duration> Worker::find_wake_time(Duration now) const {
  Duration wake_time = now + kMaxSleep;
  bool is_complete = true;
  for (const Stream& stream : streams_) {
    if (stream.has_next_request || stream.call_count != 0) is_complete = false;
    if (stream.has_next_request && !is_at_limit(stream)) {
      wake_time = std::min(wake_time, stream.next_request.time);
    }
  }
  return is_complete ? std::nullopt : std::optional(wake_time);
}

void Worker::start_call(Call& call) {
  const std::vector<int64_t>& ids = call.request.ids;
  const size_t row_bytes = context_.options.row_bytes;
  call.lookup_phases = {};
  call.versions.assign(ids.size(), 0);
  call.minimum_versions.resize(ids.size());
  const Duration timeout = call.request.time + context_.options.client.timeout - get_phase_time();
  const bool is_lookup = call.kind != RequestKind::kWrite;
  if (timeout <= (is_lookup ? context_.options.client.timeout / kMinTimeoutDivisor : Duration{})) {
    return finish_call(call, {ErrorCode::kTimeout,
                              "all or most of --timeout passed before the worker could start the call"});
  }
  // One large call of a trace must not leave a large buffer in every Call that it passes through.
  if (call.rows.size() > std::max<size_t>(4 * ids.size(), phase_.load.batch_size) * row_bytes) {
    call.rows = Buffer();
  }
  grow_buffer(call.rows, ids.size() * row_bytes);
  const MutableBytes rows(call.rows.data(), ids.size() * row_bytes);
  for (size_t index = 0; !is_lookup && index < ids.size(); ++index) {
    fill_row(ids[index], call.tag, rows.subspan(index * row_bytes, row_bytes));
  }
  context_.verifier.get_minimum_versions(ids, call.minimum_versions);
  call.wall_start_time = get_wall_time();
  const auto on_complete = [this, &call](const Status& status) { finish_call(call, status); };
  CallOptions options{.timeout = timeout,
                      .versions = call.versions,
                      .on_complete = on_complete,
                      .phases = &call.lookup_phases};
  // On the I/O thread, the check of a large lookup would delay the start of the next one.
  if (!is_lookup || !client::SplitPolicy::is_large_lookup(ids.size()))
    options.on_complete = client::InternalCallback{on_complete};
  if (is_lookup) {
    table_.get_async(ids, rows, std::move(options));
  } else {
    table_.put_async(ids, rows, std::move(options));
  }
}

void Worker::finish_call(Call& call, const Status& status) {
  Stream& stream = *call.stream;
  const std::vector<int64_t>& ids = call.request.ids;
  CallOutcome outcome{call.kind, call.request.time, get_phase_time(), ids.size()};
  const CallRecord record{ids, call.minimum_versions, call.versions,
                          static_cast<uint64_t>(call.wall_start_time.count() / 1000),
                          static_cast<uint64_t>(get_wall_time().count() / 1000 + 1)};
  outcome.lookup_phases = call.lookup_phases;
  if (!status.ok()) outcome.error = status.message;
  if (call.kind == RequestKind::kWrite) {
    outcome.verdict = context_.verifier.check_write(record, call.tag);
  } else if (status.ok()) {
    const MutableBytes rows(call.rows.data(), ids.size() * context_.options.row_bytes);
    outcome.verdict = context_.verifier.check_read(record, rows);
  }
  context_.measurements.record_call(phase_, outcome);
  if (status.ok() && call.kind == RequestKind::kRead && phase_.load.writes_back) {
    call.kind = RequestKind::kWrite;
    return start_call(call);
  }

  std::unique_lock lock(mutex_);
  const bool was_at_limit = is_at_limit(stream);
  release_call(call);
  // A closed loop continues on this thread of the client, which saves two context switches per call.
  Call* next_call = status.ok() && is_closed_loop(stream) ? take_due_call(stream, get_phase_time()) : nullptr;
  if (next_call != nullptr) {
    lock.unlock();
    start_call(*next_call);
  } else if (was_at_limit || !stream.has_next_request) {
    capacity_changed_.notify_one();
  }
}

}  // namespace batchstore
