// The fixture of the scripted tests: a cluster with one table and two clients. After each test it ends all
// faults, and checks the histories, the read budget and every stored symbol.
#pragma once

#include <gtest/gtest.h>

#include "common/check.h"
#include "simulation/cluster/simulated_cluster.h"

namespace batchstore::simulation {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

inline constexpr int64_t kRow = 5;
inline constexpr Duration kCallTimeout = 20s;

// The result of a call, once it has completed.
using PendingCall = std::shared_ptr<std::optional<Status>>;

class Scenario : public ::testing::Test {
 protected:
  // Client 0 has `client_options`, and client 1 has no cache.
  void start_cluster(const ClusterOptions& options, const ClientOptions& client_options = {.cache_bytes = 0},
                     const TableOptions& table_options = {.row_count = 1000, .dimension = 256});
  // For a test that creates cluster_ itself. Does not wait for the start-up to end.
  void create_clients_and_table(const ClientOptions& client_options = {.cache_bytes = 0},
                                const TableOptions& table_options = {.row_count = 1000, .dimension = 256});
  void TearDown() override;

  PendingCall start_read(std::vector<int64_t> ids, size_t client = 0, Duration timeout = kCallTimeout);
  PendingCall start_write(WriteKind kind, std::vector<int64_t> ids, size_t client = 0,
                          Duration timeout = kCallTimeout);
  ErrorCode wait_for_call(const PendingCall& call);
  // These expect success.
  history::RowValue read_row(int64_t id, size_t client = 0);
  void write_row(WriteKind kind, int64_t id, size_t client = 0);
  // Starts a write every `interval` for `duration`, and returns the highest latency.
  Duration measure_slowest_write(Duration interval, Duration duration);

  // Applies `action` to frames of `type` from or to `host`, or any host if it is empty, and counts them.
  void intercept_frames(MessageType type, FrameAction action, std::string host = "");
  void wait_for_interception();
  void wait_until(absl::FunctionRef<bool()> condition);
  void run_for(Duration duration) { cluster_->world.events.run_for(duration); }
  void restart_cluster_after_power_loss();

  // Returns the server with the plain copy of the row, which is its first primary.
  ServerId get_plain_server(int64_t id) const;
  PositionSet get_holders(int64_t id) const;
  // Returns the other rows of the row's stripe.
  std::vector<int64_t> list_stripe_neighbors(int64_t id) const;
  uint64_t get_eviction_count() const { return cluster_->find_leader(0)->get_status().evictions; }
  // Returns how often the probe has run during this test.
  uint64_t get_probe_count(const char* name) const;

  uint64_t seed_ = 1;  // For start_cluster.
  std::unique_ptr<SimulatedCluster> cluster_;
  RecordedTable* table_ = nullptr;
  size_t intercepted_count_ = 0;

 private:
  std::map<std::string, uint64_t> initial_probe_counts_ = get_probe_counts();
};

}  // namespace batchstore::simulation
