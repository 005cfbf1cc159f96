// A client whose every call is appended to the history.
#pragma once

#include <atomic>
#include <fstream>
#include <mutex>

#include "batchstore/client.h"
#include "call_record.h"

namespace batchstore::history {

// What all clients of a run share. Thread-safe.
class Recording {
 public:
  struct RowState {
    std::atomic<WriteNumber> put_count = 0;
    std::atomic<WriteNumber> add_count = 0;
    std::atomic<uint64_t> last_returned_version = 0;
  };

  Recording(const std::filesystem::path& history_file, size_t row_count);

  RowState& get_row_state(bool is_imported, int64_t id) {
    return row_states_[2 * id + (is_imported ? 1 : 0)];
  }
  void append_call(const CallRecord& call);

 private:
  std::vector<RowState> row_states_;
  std::mutex mutex_;
  std::ofstream output_;
};

struct CallRequest {
  OperationKind kind = OperationKind::kRead;
  bool is_imported = false;
  std::vector<int64_t> ids;  // Distinct for writes; one for a compare-and-set.
  std::optional<Duration> short_timeout;
  bool is_gradient = false;  // Sends an add as an SGD step with a learning rate of -1.
};

// Creates the empty table and imports the other one. Exits on failure.
void create_tables(const std::filesystem::path& cluster_file, const TableOptions& options);

// Changes the catalog, which makes every leader forget its hot copies. Exits on failure.
void discard_hot_copies(const std::filesystem::path& cluster_file);

class RecordedClient {
 public:
  // Opens both tables. Exits on failure.
  RecordedClient(const std::filesystem::path& cluster_file, const ClientOptions& options, uint32_t index,
                 Recording& recording);

  // Thread-safe.
  Status execute_call(const CallRequest& request) const;
  ClientStatistics get_statistics() const { return client_.get_statistics(); }

 private:
  void prepare_write(CallRecord& call, MutableBytes buffer) const;
  Status invoke_table(const CallRecord& call, const CallRequest& request, MutableBytes buffer,
                      std::span<uint64_t> versions) const;
  const Table& get_table(bool is_imported) const { return is_imported ? imported_table_ : created_table_; }

  Client client_;
  Table created_table_;
  Table imported_table_;
  uint32_t dimension_;
  uint32_t index_;
  Recording& recording_;
};

}  // namespace batchstore::history
