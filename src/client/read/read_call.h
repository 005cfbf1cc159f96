// What lookups and symbol decodes have in common: a part for the reader of each group.
#pragma once

#include "client/group_client.h"

namespace batchstore::client {

class ReadCall : public Call, protected ReadSink {
 protected:
  ReadCall(ClientContext& context, const GroupClients& groups, ReadOptions options,
           StatusCallback on_complete);

  ClientContext& get_context() const { return context_; }
  const TableContext& get_table(size_t table_index = 0) const {
    return *options_.tables[table_index].context;
  }
  size_t get_max_reply_bytes() const { return options_.max_reply_bytes; }
  PhaseTimer& get_phase_timer() { return phase_timer_; }
  // The call gets a random one of `share_count` shares of `target_count` targets.
  void reserve_targets(size_t target_count, size_t share_count = 1);
  void add_target(GroupId group, const PlanItem& item, size_t index, uint64_t row = 0) {
    parts_[group].targets.push_back({item, row, static_cast<uint32_t>(index)});
    uint64_t& end_row = options_.tables[item.table_index].end_row;
    end_row = std::max(end_row, row + 1);
  }
  void submit_targets();
  void stop() override;
  // Runs once, in stop().
  virtual void record_phases(const LookupPhases& /*phases*/) {}
  // The result of a call that has read all its targets.
  virtual Status get_final_status() const { return {}; }
  // Runs before all targets are read again, because their plans were from both sides of a restore.
  virtual void discard_results() {}
  const GenerationRange& get_generations() const { return generations_; }

 private:
  void start_parts();
  void remove_parts();
  void repeat_parts();
  void record_generations(const GenerationRange& generations) override;
  void complete_part(Status result) override;
  Status describe_timeout() const override;
  Status describe_delay() const;
  std::string describe_tables() const;

  ClientContext& context_;
  const GroupClients& groups_;
  PhaseTimer phase_timer_{context_.runtime, context_.lateness_probe};
  ReadOptions options_;
  std::vector<ReadPart> parts_;  // By group.
  FlowController::Entry flow_entry_{options_, parts_};
  size_t open_part_count_ = 0;
  GenerationRange generations_;  // Common to all plans since start_parts.
  uint32_t repeat_count_ = 0;
  std::unique_ptr<Timer> repeat_timer_;  // Null unless the call has overlapped a restore.
};

}  // namespace batchstore::client
