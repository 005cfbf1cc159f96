// A further thread of a client, which runs lookups on a core and connections of its own.
#pragma once

#include <mutex>
#include <thread>

#include "client/api/client_engine.h"

namespace batchstore::client {

// To the cluster and to the cache, it is another client. All methods are for the thread of the parent engine.
class LookupThread {
 public:
  using Job = absl::AnyInvocable<void(ClientCore& core, Runtime& runtime)>;

  // Returns null if the process lacks the memory, a descriptor or a thread. `parent` must outlive the result.
  // `on_connection_limit` runs on the new thread. See ClientCore::set_connection_limit_handler.
  static std::unique_ptr<LookupThread> start(const ClientEngine& parent,
                                             std::shared_ptr<const ClusterAccess> access,
                                             Callback on_connection_limit);

  explicit LookupThread(std::unique_ptr<ClientEngine> engine);
  ~LookupThread();

  // Runs the posted jobs, which must have ended or cancelled their calls, joins the thread, and returns its
  // final totals. Only the destructor may follow.
  ClientStatistics join();

  // Starts to learn the cluster's layout, unless that is known or an attempt is in progress. If the attempt
  // succeeds, `on_connected` runs on this object's thread.
  void connect(Callback on_connected);
  // Once it is true, jobs may start calls on tables.
  bool is_connected() const { return state_ == State::kConnected; }
  void post_job(Job job);

  Duration get_cpu_time() const;
  // Returns the totals as of the last publish_statistics.
  ClientStatistics get_statistics() const;
  // For this object's own thread.
  void publish_statistics();

 private:
  enum class State : uint8_t { kDisconnected, kConnecting, kConnected };

  std::unique_ptr<ClientEngine> engine_;
  std::atomic<State> state_ = State::kDisconnected;
  mutable std::mutex mutex_;
  ClientStatistics statistics_;  // Guarded by mutex_.
  std::thread thread_;
  clockid_t cpu_clock_ = 0;
};

Duration read_cpu_clock(clockid_t clock);

}  // namespace batchstore::client
