// Flow control of the reads in one group. See journal/client-reads.md.
#pragma once

#include "code/layout.h"
#include "config/cluster_config.h"
#include "protocol/read_messages.h"

namespace batchstore::client {

// Limits are in cost units. With a read budget a row costs 1, and the window follows the backlog that plans
// report. Without one a row costs its bytes, and the window keeps the servers' send queues short.
class ReadWindow {
 public:
  ReadWindow(const ClusterConfig& config, const LayoutParameters& layout);

  size_t get_row_cost(size_t reply_bytes) const;
  size_t get_plan_rows(size_t reply_bytes) const;
  // Limits the second and later plans of a call.
  size_t get_window() const { return window_; }
  // Limits the first plan of a call too.
  size_t get_hard_limit() const { return hard_limit_; }

  // The cost of the attempts that are being planned or read.
  size_t get_open_cost() const { return open_cost_; }
  void add_open_cost(size_t cost) { open_cost_ += cost; }
  void remove_open_cost(size_t cost) { open_cost_ -= cost; }

  // `row_count` includes the cache hits that the request validated.
  void record_plan(const PlanReply& reply, size_t row_count);
  void record_busy();

 private:
  bool has_budget_;
  size_t plan_cost_;
  size_t max_window_;
  size_t window_;
  size_t hard_limit_;
  size_t open_cost_ = 0;
};

}  // namespace batchstore::client
