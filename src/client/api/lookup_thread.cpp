#include "client/api/lookup_thread.h"

#include <pthread.h>

#include "io/background_thread.h"

namespace batchstore::client {

Duration read_cpu_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::unique_ptr<LookupThread> LookupThread::start(const ClientEngine& parent,
                                                  std::shared_ptr<const ClusterAccess> access,
                                                  Callback on_connection_limit) {
  try {
    auto engine = ClientEngine::create(std::move(access), parent.options, 0, parent.cache_memory);
    if (!engine.ok()) return nullptr;
    (*engine)->core->set_connection_limit_handler(std::move(on_connection_limit));
    return std::make_unique<LookupThread>(std::move(*engine));
  } catch (const std::system_error&) {
    return nullptr;
  } catch (const std::bad_alloc&) {
    return nullptr;
  }
}

LookupThread::LookupThread(std::unique_ptr<ClientEngine> engine)
    : engine_(std::move(engine)),
      thread_(start_background_thread("batchstore-read", [this] { engine_->loop->run(); })) {
  pthread_getcpuclockid(thread_.native_handle(), &cpu_clock_);
}

LookupThread::~LookupThread() {
  if (thread_.joinable()) join();
}

ClientStatistics LookupThread::join() {
  engine_->loop->post([this] { engine_->loop->stop(); });
  thread_.join();
  return engine_->core->get_statistics();
}

void LookupThread::connect(Callback on_connected) {
  if (state_ != State::kDisconnected) return;
  state_ = State::kConnecting;
  post_job([this, on_connected = std::move(on_connected)](ClientCore& core, Runtime& runtime) mutable {
    core.submit_command(
        ListTables{}, runtime.get_time() + engine_->options.timeout,
        [this, on_connected = std::move(on_connected)](const Result<CatalogReply>& reply) mutable {
          state_ = reply.ok() ? State::kConnected : State::kDisconnected;
          if (reply.ok()) on_connected();
        });
  });
}

void LookupThread::post_job(Job job) {
  engine_->loop->post([this, job = std::move(job)]() mutable { job(*engine_->core, *engine_->loop); });
}

Duration LookupThread::get_cpu_time() const { return read_cpu_clock(cpu_clock_); }

ClientStatistics LookupThread::get_statistics() const {
  const std::scoped_lock lock(mutex_);
  return statistics_;
}

void LookupThread::publish_statistics() {
  const std::scoped_lock lock(mutex_);
  statistics_ = engine_->core->get_statistics();
}

}  // namespace batchstore::client
