#include "client/import/import_call.h"

#include <fmt/core.h>

#include "protocol/row_values.h"

namespace batchstore::client {
namespace {

constexpr Duration kStallCheckInterval = std::chrono::milliseconds(250);

}  // namespace

ImportCall::ImportCall(ClientContext& context, const GroupClients& groups, TableSpec table, RowSource source,
                       ImportPart part, ResultCallback on_complete)
    : Call([this](Status status) {
        on_result_(status.ok() ? Result<TableSpec>(spec_) : Result<TableSpec>(std::move(status)));
      }),
      context_(context),
      groups_(groups),
      spec_(std::move(table)),
      source_(std::move(source)),
      part_(part),
      on_result_(std::move(on_complete)),
      step_timer_(context.runtime.create_timer([this] { run_step(); })) {}

void ImportCall::start() {
  if (!source_.read_row) return finish({ErrorCode::kInvalidArgument, "RowSource::read_row is not set"});
  absl::Status status = validate_part(part_);
  status.Update(validate_table(spec_.name, spec_.options));
  if (!status.ok()) return finish({ErrorCode::kInvalidArgument, std::string(status.message())});
  spec_.state = TableState::kImporting;
  spec_.creation_id = context_.runtime.generate_random() | 1U;
  if (part_.index != 0) return submit_command(ListTables{});
  submit_command(BeginImport{{spec_.name, spec_.options, spec_.creation_id, spec_.pool_name},
                             spec_.replaces_existing,
                             source_.keys.size()});
}

// If this fails too, the table's lease ends.
void ImportCall::stop() {
  step_timer_->cancel();
  imports_.clear();
  parts_.reset();
  if (spec_.id != 0 && phase_ < Phase::kAbandoning)
    submit_command(AbandonOperation{spec_.creation_id, spec_.pool});
}

void ImportCall::submit_command(CatalogCommand command) {
  auto on_complete = [&calls = context_.calls, id = get_id()](const Result<CatalogReply>& reply) {
    auto* call = static_cast<ImportCall*>(calls.find_call(id));
    if (call == nullptr) return;
    call->phase_ == Phase::kCreating ? call->handle_creation(reply) : call->handle_publication(reply);
  };
  // An abandonment can find the table published too.
  std::vector<std::string> names;
  if (phase_ >= Phase::kSealing) names = {spec_.name};
  context_.calls.start_call(
      std::make_unique<CatalogCall>(context_, groups_, std::move(command), on_complete, std::move(names)),
      context_.runtime.get_time() + context_.options.timeout);
}

void ImportCall::handle_creation(const Result<CatalogReply>& reply) {
  if (!reply.ok()) {
    Status status = reply.get_status();
    // A table that is not sealed is never published, so the outcome of the change does not concern the
    // caller.
    if (status.code == ErrorCode::kOutcomeUnknown) status.code = ErrorCode::kUnavailable;
    return finish(std::move(status));
  }
  const std::vector<TableSpec>& tables = reply->catalog.tables;
  const absl::StatusOr<PoolId> pool = find_pool(context_.config, spec_.pool_name);
  if (!pool.ok()) return finish({ErrorCode::kInvalidArgument, std::string(pool.status().message())});
  spec_.pool = *pool;
  if (part_.index != 0) {
    const auto existing = std::ranges::find(tables, spec_.name, &TableSpec::name);
    if (existing != tables.end() && is_published(existing->state) && !spec_.replaces_existing)
      return finish({ErrorCode::kAlreadyExists, fmt::format("table \"{}\" already exists", spec_.name)});
    const std::optional<std::string> conflict = describe_replacement_conflict(tables, spec_.name);
    return conflict ? finish({ErrorCode::kInvalidArgument, *conflict}) : join_parts();
  }
  const auto table = std::ranges::find(tables, spec_.creation_id, &TableSpec::creation_id);
  if (table == tables.end()) {
    return finish(
        {ErrorCode::kNotFound, fmt::format("table '{}' was dropped during its import", spec_.name)});
  }
  spec_ = *table;
  join_parts();
}

// An abandonment settles an unknown outcome: after it, the table is published or never will be.
void ImportCall::handle_publication(const Result<CatalogReply>& reply) {
  if (phase_ == Phase::kSealing && reply.get_status().code == ErrorCode::kOutcomeUnknown) {
    seal_failure_ = reply.get_status();
    phase_ = Phase::kAbandoning;
    return submit_command(AbandonOperation{spec_.creation_id, spec_.pool});
  }
  if (!reply.ok() && phase_ == Phase::kAbandoning) return finish(seal_failure_);
  if (!reply.ok())
    return reply.get_status().code == ErrorCode::kNotFound ? finish(reply.get_status())
                                                           : abort(reply.get_status());
  phase_ = Phase::kEnded;
  // The table may have migrated since its publication.
  const TableSpec* table = find_current_entry(reply->catalog.tables, spec_.get_origin_id());
  if (table == nullptr) {
    return finish({ErrorCode::kUnavailable,
                   fmt::format("the import of table '{}' was abandoned, because it did not become durable in "
                               "every group in time",
                               spec_.name)});
  }
  spec_ = *table;
  finish({});
}

void ImportCall::join_parts() {
  parts_ = std::make_unique<ImportParts>(context_, groups_, spec_, part_, source_.source_id,
                                         [this](bool has_progressed) {
                                           if (has_progressed) progress_time_ = context_.runtime.get_time();
                                           schedule_step();
                                         });
  enter_phase(Phase::kJoining);
}

void ImportCall::record_progress() {
  progress_time_ = context_.runtime.get_time();
  parts_->record_progress();
}

void ImportCall::enter_phase(Phase phase) {
  phase_ = phase;
  phase_time_ = context_.runtime.get_time();
  record_progress();
  schedule_step();
}

void ImportCall::schedule_step() { step_timer_->set_deadline(Duration{}); }

// Returns whether every group's view was requested in the current phase.
bool ImportCall::refresh_views() {
  bool are_current = true;
  if (spec_.get_group_count() > groups_.size()) return false;
  for (const GroupId group : spec_.list_groups()) {
    LeaderLink& leader = groups_[group]->get_leader();
    if (leader.get_view_time() >= phase_time_) continue;
    leader.refresh_view();
    are_current = false;
  }
  return are_current;
}

void ImportCall::run_step() {
  if (phase_ == Phase::kCreating || phase_ >= Phase::kSealing) return;
  step_timer_->set_deadline(context_.runtime.get_time() + kStallCheckInterval);
  Status status = parts_->get_failure();
  if (status.ok() && source_.on_progress && !source_.on_progress(parts_->get_total_row_count())) {
    status = {ErrorCode::kCancelled, fmt::format("the import of table '{}' was cancelled", spec_.name)};
  }
  if (status.ok()) status = advance_phase();
  if (status.ok() && context_.runtime.get_time() - progress_time_ > context_.options.timeout) {
    status = describe_timeout();
  }
  if (!status.ok()) abort(status);
}

Status ImportCall::advance_phase() {
  if (phase_ == Phase::kStreaming || phase_ == Phase::kSyncing) return stream_symbols();
  if (phase_ == Phase::kComparingRows) return compare_rows();
  if (phase_ == Phase::kCheckingSource) return check_source();
  if (phase_ == Phase::kConfirmingViews && refresh_views()) return seal_table();
  if (phase_ == Phase::kJoining && parts_->is_started()) {
    spec_ = parts_->get_table();
    enter_phase(Phase::kComparingRows);
  } else if (phase_ == Phase::kFetchingViews && refresh_views()) {
    start_streams();
  } else if (phase_ == Phase::kAwaitingParts && part_.index == 0 && parts_->are_others_sent()) {
    for (GroupImport& import : imports_) import.sync_servers();
    enter_phase(Phase::kSyncing);
  } else if (phase_ == Phase::kAwaitingParts && parts_->is_published()) {
    // Changes nothing, and is acknowledged under the same conditions as the request of part 0.
    enter_phase(Phase::kSealing);
    submit_command(SealImport{spec_});
  }
  return {};
}

Status ImportCall::compare_rows() {
  if (parts_->have_equal_rows()) {
    enter_phase(Phase::kFetchingViews);
  } else if (!hasher_.is_complete()) {
    if (Status status = hasher_.hash_next_rows(); !status.ok()) return status;
    if (hasher_.is_complete()) parts_->set_content_hash(hasher_.get_hash());
    record_progress();
    schedule_step();
  }
  return {};
}

void ImportCall::start_streams() {
  const TableContext& table = table_.emplace(spec_, context_.layouts[spec_.pool]);
  for (const GroupId group : table.groups) {
    imports_.emplace_back(context_, table, source_, part_, group, groups_[group]->get_leader().get_view(),
                          [this] {
                            record_progress();
                            schedule_step();
                          });
  }
  enter_phase(Phase::kStreaming);
}

Status ImportCall::stream_symbols() {
  uint64_t row_count = 0;
  for (GroupImport& import : imports_) {
    import.leave_out_stalled_servers();
    if (Status status = import.check_durability(); !status.ok()) return status;
    if (Status status = import.send_stripes(); !status.ok()) return status;
    if (import.can_send()) schedule_step();
    row_count += import.get_row_count();
  }
  if (std::exchange(reported_row_count_, row_count) != row_count) record_progress();
  parts_->set_row_count(row_count);
  if (!std::ranges::all_of(imports_, &GroupImport::is_complete)) return {};
  enter_phase(phase_ == Phase::kStreaming ? Phase::kCheckingSource : Phase::kConfirmingViews);
  return {};
}

// The second reads of all parts follow all first reads, so equal results show the source at one instant.
Status ImportCall::check_source() {
  if (source_.may_change) {
    if (parts_->get_total_row_count() != spec_.options.row_count) return {};
    const auto describe_change = [&] {
      return Status{ErrorCode::kInvalidArgument,
                    fmt::format("the source of table '{}' was modified while it was read", spec_.name)};
    };
    record_progress();
    schedule_step();
    if (source_.compare_next_block) {
      const Result<bool> is_compared = source_.compare_next_block();
      if (!is_compared.ok() || !*is_compared) return is_compared.get_status();
    }
    bool is_complete = true;
    for (GroupImport& import : imports_) {
      const Result<std::optional<bool>> is_unchanged = import.compare_next_stripes();
      if (!is_unchanged.ok()) return is_unchanged.get_status();
      if (!is_unchanged->value_or(true)) return describe_change();
      is_complete &= is_unchanged->has_value();
    }
    if (!is_complete) return {};
    // The other parts rely on the hash of this part's copy.
    if (hasher_.is_complete()) {
      if (Status status = second_hasher_.hash_next_rows(); !status.ok()) return status;
      if (!second_hasher_.is_complete()) return {};
      if (second_hasher_.get_hash() != hasher_.get_hash()) return describe_change();
    }
  }
  parts_->mark_sent();
  enter_phase(Phase::kAwaitingParts);
  return {};
}

Status ImportCall::seal_table() {
  for (size_t index = 0; index < imports_.size(); ++index) {
    imports_[index].apply_view(groups_[table_->groups[index]]->get_leader().get_view());
    if (Status status = imports_[index].check_durability(); !status.ok()) return status;
  }
  enter_phase(Phase::kSealing);
  submit_command(SealImport{spec_});
  return {};
}

Status ImportCall::describe_timeout() const {
  Status status{ErrorCode::kTimeout, phase_ == Phase::kJoining || phase_ == Phase::kComparingRows ||
                                             phase_ == Phase::kCheckingSource ||
                                             phase_ == Phase::kAwaitingParts
                                         ? "no other part made progress"
                                         : "no server made progress"};
  for (const auto& group : groups_) {
    if (Status leader = group->get_leader().check_leader(); !leader.ok()) status = std::move(leader);
  }
  status.message = fmt::format("timed out importing table '{}': {}", spec_.name, status.message);
  return status;
}

Status ImportCall::get_abort_status(Status cause) const {
  const bool may_be_published =
      phase_ >= Phase::kSealing ||
      (phase_ == Phase::kAwaitingParts && part_.index != 0 && cause.code != ErrorCode::kNotFound);
  if (!may_be_published) return cause;
  return {ErrorCode::kOutcomeUnknown, "the table may have been published: " + cause.message};
}

}  // namespace batchstore::client
