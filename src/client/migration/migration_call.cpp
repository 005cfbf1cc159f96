#include "client/migration/migration_call.h"

#include <fmt/core.h>

#include "common/check.h"

namespace batchstore::client {
namespace {

constexpr Duration kMigrationStepInterval = std::chrono::milliseconds(50);
constexpr Duration kRenewalInterval = std::chrono::seconds(1);
// Lets the writers that a failed round has paused catch up.
constexpr Duration kRoundRetryDelay = std::chrono::seconds(1);
// For the last sync. A server that is left out of it has all symbols, so it may still complete the table.
constexpr Duration kPausedStallTimeout = std::chrono::milliseconds(200);
constexpr uint32_t kMaxAttemptCount = 4;
constexpr size_t kLookupBufferBytes = size_t{32} << 20U;  // Of all copiers together.

// Returns the table `id`, and then its optimizer states.
std::vector<TableSpec> list_with_states(const Catalog& catalog, TableId id) {
  std::vector<TableSpec> tables;
  std::ranges::copy_if(catalog.tables, std::back_inserter(tables),
                       [&](const TableSpec& table) { return table.id == id || table.parent_id == id; });
  return tables;
}

const TableSpec* find_created_table(const Catalog& catalog, uint64_t creation_id) {
  const auto table = std::ranges::find(catalog.tables, creation_id, &TableSpec::creation_id);
  return table == catalog.tables.end() ? nullptr : &*table;
}

}  // namespace

MigrationCall::MigrationCall(ClientContext& context, const GroupClients& groups, ClientCore& core,
                             TableSpec table, std::string pool_name, MigrationProgress on_progress,
                             StatusCallback on_complete)
    : Call(std::move(on_complete)),
      context_(context),
      groups_(groups),
      core_(core),
      table_(std::move(table)),
      pool_name_(std::move(pool_name)),
      on_progress_(std::move(on_progress)),
      step_timer_(context.runtime.create_timer([this] { run_step(); })) {}

template <typename Handler>
auto MigrationCall::bind_handler(Handler handler) {
  return [&calls = context_.calls, id = get_id(), work_id = work_id_, handler](const auto& result) {
    auto* const call = static_cast<MigrationCall*>(calls.find_call(id));
    if (call != nullptr && call->work_id_ == work_id) (call->*handler)(result);
  };
}

void MigrationCall::submit_command(CatalogCommand command, ReplyHandler handler,
                                   std::optional<Duration> timeout) {
  core_.submit_command(std::move(command), get_time() + timeout.value_or(context_.options.timeout),
                       bind_handler(handler));
}

void MigrationCall::start() {
  ++attempt_count_;
  attempt_ = {.creation_id = context_.runtime.generate_random() | 1U};
  policy_.forget_copies();
  is_sealed_ = may_begin_again_ = false;
  failure_ = {};
  progress_time_ = get_time();
  enter_phase(Phase::kBeginning);
  submit_command(BeginMigration{table_, pool_name_, attempt_.creation_id}, &MigrationCall::handle_beginning);
}

// After a cancellation of the call itself, the destination's lease ends.
void MigrationCall::stop() {
  cancel_work();
  step_timer_->cancel();
}

void MigrationCall::cancel_work() {
  ++work_id_;
  core_.cancel_call(std::exchange(list_call_, 0));
  for (StripeCopier& copier : attempt_.copiers) copier.cancel_lookups();
  attempt_.copiers.clear();
}

void MigrationCall::enter_phase(Phase phase) {
  phase_ = phase;
  phase_time_ = get_time();
  schedule_step();
}

void MigrationCall::run_step() {
  if (is_finished() || phase_ >= Phase::kSwitching) return;
  const Duration now = get_time();
  step_timer_->set_deadline(now + kMigrationStepInterval);
  is_cancelled_ = !report_progress();
  if (is_cancelled_) return abandon_migration({ErrorCode::kCancelled, "it was cancelled"});
  if (attempt_.is_paused) renew_pause();
  if (phase_ == Phase::kBeginning || phase_ == Phase::kSealing) return;
  if (now >= renewal_time_ && !std::exchange(attempt_.is_renewing, true)) {
    const PoolId pool = find_created_table(attempt_.catalog, attempt_.creation_id)->pool;
    submit_command(AwaitChange{attempt_.catalog.get_version(), {attempt_.creation_id}, {pool}},
                   &MigrationCall::handle_renewal);
  }
  if (now - progress_time_ > context_.options.timeout) return abandon_migration(describe_timeout());
  if (phase_ == Phase::kFetchingViews && fetch_views()) enter_phase(Phase::kAwaitingRound);
  if (phase_ == Phase::kAwaitingRound && now >= next_round_time_) {
    if (!policy_.should_pause() || now >= policy_.get_next_pause_time()) start_round();
    if (failure_.ok()) progress_time_ = now;
  }
  if (phase_ < Phase::kCopying) return;
  if (Status status = copy_stripes(); !status.ok()) abandon_migration(std::move(status));
}

uint64_t MigrationCall::count_round_rows() const {
  if (attempt_.stripe_count == 0) return 0;
  const TableContext& destination = get_destination();
  return std::min(attempt_.stripe_count * destination.layout->get_parameters().slot_count,
                  destination.spec.options.row_count);
}

bool MigrationCall::report_progress() {
  if (!on_progress_) return true;
  const uint64_t row_count = count_round_rows();
  const double share =
      static_cast<double>(attempt_.copied_stripe_count) /
      static_cast<double>(std::max<uint64_t>(attempt_.stripe_count * attempt_.sources.size(), 1));
  return on_progress_(
      attempt_.earlier_row_count + static_cast<uint64_t>(share * static_cast<double>(row_count)),
      attempt_.earlier_row_count + row_count);
}

void MigrationCall::handle_renewal(const Result<CatalogReply>& reply) {
  attempt_.is_renewing = false;
  renewal_time_ = get_time() + kRenewalInterval;
  if (reply.ok() && !reply->is_pending && find_created_table(reply->catalog, attempt_.creation_id) == nullptr)
    abandon_migration({ErrorCode::kCancelled, "its destination was dropped"});
}

// Until the snapshot is published, the wait for that renews it.
void MigrationCall::renew_pause() {
  if (attempt_.snapshot == 0 || get_time() < pause_renewal_time_ ||
      std::exchange(attempt_.is_renewing_pause, true))
    return;
  const TableSpec& source = attempt_.sources.front();
  pause_renewal_time_ = get_time() + kMigrationStepInterval / 2;
  submit_command(RenewLease{.table = source.id, .snapshot = attempt_.snapshot, .pool = source.pool},
                 &MigrationCall::handle_pause_renewal, kMaxMigrationPause);
}

void MigrationCall::handle_pause_renewal(const Result<CatalogReply>& reply) {
  attempt_.is_renewing_pause = false;
  // After the last sync, an ended pause would cost the whole copy.
  if (!reply.ok() || reply->lease.snapshot != 0 || !attempt_.is_paused || phase_ != Phase::kCopying) return;
  policy_.record_timeout();
  continue_migration();
}

void MigrationCall::handle_beginning(const Result<CatalogReply>& reply) {
  if (!reply.ok()) {
    const Status& status = reply.get_status();
    if (status.code == ErrorCode::kAlreadyExists) return finish({});
    // A destination that is never sealed changes nothing, and its lease ends.
    return finish({status.code == ErrorCode::kOutcomeUnknown ? ErrorCode::kUnavailable : status.code,
                   fmt::format("cannot migrate table '{}': {}", table_.name, status.message)});
  }
  const TableSpec* destination = find_created_table(reply->catalog, attempt_.creation_id);
  if (destination == nullptr)
    return abandon_migration({ErrorCode::kCancelled, "its destination was dropped"});
  attempt_.catalog = reply->catalog;
  attempt_.sources = list_with_states(reply->catalog, destination->migration_peer);
  progress_time_ = get_time();
  enter_phase(Phase::kFetchingViews);
}

// The replies also bring the groups and the pools that the client does not know yet.
bool MigrationCall::fetch_views() {
  const TableSpec& destination = *find_created_table(attempt_.catalog, attempt_.creation_id);
  bool are_current = destination.get_group_count() <= groups_.size();
  for (const GroupId group :
       are_current ? destination.list_groups() : attempt_.sources.front().list_groups()) {
    if (group >= groups_.size() || groups_[group]->get_leader().get_view_time() >= phase_time_) continue;
    groups_[group]->get_leader().refresh_view();
    are_current = false;
  }
  if (!are_current) return false;
  for (TableSpec& table : list_with_states(attempt_.catalog, destination.id)) {
    table.name = attempt_.sources.front().name;  // For error messages.
    attempt_.destinations.emplace_back(table, context_.layouts[table.pool]);
  }
  for (const GroupId group : get_destination().groups) attempt_.stripes[group];
  return true;
}

void MigrationCall::start_round() {
  enter_phase(Phase::kListing);
  attempt_.earlier_row_count += count_round_rows();
  attempt_.stripe_count = attempt_.copied_stripe_count = 0;
  for (auto& [group, stripes] : attempt_.stripes) stripes = {};
  attempt_.round_time = get_time();
  attempt_.snapshot = 0;
  attempt_.is_paused = policy_.should_pause();
  attempt_.needs_sync = !attempt_.is_paused;
  attempt_.snapshot_name = fmt::format("migration-{:016x}", context_.runtime.generate_random());
  const CreateSnapshots command{
      .snapshots = {{attempt_.sources.front(), attempt_.snapshot_name}},
      .lease_milliseconds = static_cast<uint32_t>(policy_.get_pause_lease() / std::chrono::milliseconds(1)),
      .migration_destination = get_destination().spec.id,
      .pauses_writes = attempt_.is_paused};
  submit_command(command, &MigrationCall::handle_snapshot,
                 attempt_.is_paused ? policy_.get_list_timeout() : context_.options.timeout / 2);
}

void MigrationCall::handle_snapshot(const Result<CatalogReply>& reply) {
  if (!reply.ok()) return retry_round(reply.get_status());
  attempt_.snapshot = std::ranges::find(reply->catalog.tables, attempt_.snapshot_name, &TableSpec::name)->id;
  const TableSpec& source = attempt_.sources.front();
  const uint64_t imported_count = source.count_imported_rows();
  if (attempt_.base_snapshot != 0 || imported_count == 0) return list_rows(0);
  // An import has written all these rows.
  const Placement& placement = get_destination().placement;
  for (StripeId stripe = 0; stripe < placement.get_stripe_count(); ++stripe) {
    if (placement.find_row(stripe, 0).value_or(UINT64_MAX) < imported_count)
      attempt_.stripes[placement.get_group(stripe)].insert(stripe);
  }
  imported_count == source.options.row_count ? start_copy() : list_rows(imported_count);
}

// An optimizer state changes only together with its row, so the table's list covers it.
void MigrationCall::list_rows(uint64_t first_row) {
  const TableSpec& source = attempt_.sources.front();
  const Duration deadline = attempt_.is_paused ? attempt_.round_time + policy_.get_list_timeout()
                                               : get_time() + context_.options.timeout / 2;
  list_call_ = core_.list_written_rows(source, {attempt_.base_snapshot, first_row, source.options.row_count},
                                       rows_, deadline, bind_handler(&MigrationCall::handle_rows));
}

void MigrationCall::handle_rows(const Status& status) {
  if (!status.ok()) return retry_round(status);
  progress_time_ = get_time();
  const TableContext& destination = get_destination();
  for (const int64_t row : std::exchange(rows_.rows, {})) {
    const RowLocation location = destination.placement.locate_row(static_cast<uint64_t>(row));
    attempt_.stripes[location.group].insert(location.stripe);
  }
  rows_.end_row < destination.spec.options.row_count ? list_rows(rows_.end_row) : start_copy();
}

void MigrationCall::retry_round(const Status& cause) {
  if (cause.code == ErrorCode::kNotFound || cause.code == ErrorCode::kInvalidArgument)
    return abandon_migration(cause);
  BATCHSTORE_PROBE("migration.round_repeated");
  failure_ = cause;
  if (attempt_.is_paused) policy_.record_timeout();
  next_round_time_ = get_time() + kRoundRetryDelay;
  attempt_.snapshot = attempt_.base_snapshot;
  continue_migration();
}

void MigrationCall::start_copy() {
  failure_ = {};
  progress_time_ = attempt_.copy_time = get_time();
  for (const auto& [group, stripes] : attempt_.stripes) attempt_.stripe_count += stripes.size();
  enter_phase(Phase::kCopying);
  if (!attempt_.is_paused) continue_migration();
  for (StripeCopier& copier : attempt_.copiers) copier.start_pass();
  if (!attempt_.copiers.empty()) return;
  const size_t buffer_bytes = kLookupBufferBytes / (attempt_.sources.size() * attempt_.stripes.size());
  for (size_t index = 0; index < attempt_.sources.size(); ++index) {
    for (const auto& [group, stripes] : attempt_.stripes) {
      attempt_.copiers.emplace_back(
          context_, core_, StripeCopier::Tables{attempt_.sources[index], attempt_.destinations[index]}, group,
          groups_[group]->get_leader().get_view(), stripes, buffer_bytes, [this] { schedule_step(); });
    }
  }
}

// Resumes the writes, and frees the symbols that the earlier snapshots have preserved.
void MigrationCall::continue_migration() {
  attempt_.is_resuming = std::exchange(attempt_.is_paused, false);
  attempt_.is_continuing = true;
  submit_command(ContinueMigration{attempt_.sources.front(), get_destination().spec.id, attempt_.snapshot},
                 &MigrationCall::handle_continuation);
}

void MigrationCall::handle_continuation(const Result<CatalogReply>& reply) {
  if (!reply.ok()) return abandon_migration(reply.get_status());
  attempt_.is_continuing = false;
  if (attempt_.is_resuming) policy_.record_resumption(attempt_.round_time, get_time());
  // A snapshot whose pause has expired is gone, and then the earlier one has stayed.
  if (reply->catalog.find_table(attempt_.snapshot) != nullptr) attempt_.base_snapshot = attempt_.snapshot;
  if (phase_ == Phase::kListing) return enter_phase(Phase::kAwaitingRound);
  schedule_step();
}

Status MigrationCall::copy_stripes() {
  uint64_t stripe_count = 0;
  for (StripeCopier& copier : attempt_.copiers) {
    copier.leave_out_stalled_servers(phase_ == Phase::kSyncing ? kPausedStallTimeout
                                                               : StripeSender::kStallTimeout);
    if (Status status = copier.check_durability(); !status.ok()) return status;
    if (Status status = copier.copy_stripes(!attempt_.is_paused); !status.ok()) return status;
    if (!copier.get_lookup_failure().ok()) failure_ = copier.get_lookup_failure();
    if (copier.can_send()) schedule_step();
    stripe_count += copier.get_copied_stripe_count();
  }
  if (std::exchange(attempt_.copied_stripe_count, stripe_count) != stripe_count) progress_time_ = get_time();
  if (std::ranges::all_of(attempt_.copiers, &StripeCopier::is_complete)) {
    if (!attempt_.is_continuing) return finish_copy();
  } else if (phase_ == Phase::kCopying && attempt_.is_paused &&
             get_time() >= RoundPolicy::get_resume_time(attempt_.round_time, attempt_.copy_time)) {
    BATCHSTORE_PROBE("migration.pause_ended_early");
    continue_migration();
  }
  return {};
}

Status MigrationCall::finish_copy() {
  progress_time_ = get_time();
  if (phase_ == Phase::kSyncing) {
    // The row list has fetched these views during the pause, so no version of the table is from a later
    // epoch.
    Epoch epoch = 0;
    for (const GroupId group : attempt_.sources.front().list_groups())
      epoch = std::max(epoch, groups_[group]->get_leader().get_view().epoch);
    is_sealed_ = true;
    enter_phase(Phase::kSealing);
    submit_command(SealMigration{get_destination().spec, attempt_.snapshot, epoch + 1},
                   &MigrationCall::handle_seal);
  } else if (attempt_.is_paused && get_time() > pause_renewal_time_ + policy_.get_pause_lease() / 2) {
    continue_migration();  // The pause may end before the seal.
  } else if (attempt_.is_paused) {
    // From here on, a server may count as complete, so no stripe can be sent again.
    for (StripeCopier& copier : attempt_.copiers) copier.sync_servers();
    enter_phase(Phase::kSyncing);
  } else if (std::exchange(attempt_.needs_sync, false) && attempt_.stripe_count != 0) {
    for (StripeCopier& copier : attempt_.copiers) copier.sync_sent_symbols();
  } else {
    policy_.record_copy(attempt_.stripe_count, get_time() - attempt_.copy_time);
    enter_phase(Phase::kAwaitingRound);
  }
  if (!policy_.has_diverged()) return {};
  return {ErrorCode::kBusy,
          fmt::format("its writes outrun the copy: although the last rounds paused them, {} rows had to be "
                      "copied again; reduce the write rate, and repeat the call",
                      count_round_rows())};
}

void MigrationCall::handle_seal(const Result<CatalogReply>& reply) {
  if (!reply.ok()) return abandon_migration(reply.get_status());
  handle_abandonment(reply);
}

void MigrationCall::await_switch(const Result<CatalogReply>& reply) {
  if (reply.ok() && !reply->is_pending) return finish({});
  if (!reply.ok() || get_time() - phase_time_ > context_.options.timeout) {
    return finish({ErrorCode::kOutcomeUnknown,
                   fmt::format("table '{}' has moved, but its writes may still be paused: {}", table_.name,
                               reply.ok() ? reply->cause : reply.get_status().message)});
  }
  const TableSpec& source = attempt_.sources.front();
  submit_command(
      AwaitChange{
          attempt_.catalog.get_version(), {source.creation_id}, {source.pool, get_destination().spec.pool}},
      &MigrationCall::await_switch);
}

void MigrationCall::abandon_migration(Status cause) {
  // The cluster has then ended the pause, after which the destination is of no use.
  may_begin_again_ = is_sealed_ && !is_cancelled_ && get_time() - attempt_.round_time >= kMaxMigrationPause;
  cancel_work();
  failure_ = std::move(cause);
  enter_phase(Phase::kAbandoning);
  submit_command(ListTables{}, &MigrationCall::handle_last_catalog);
}

// The catalog shows whether another call has caused the failure.
void MigrationCall::handle_last_catalog(const Result<CatalogReply>& reply) {
  const bool has_destination =
      reply.ok() && find_created_table(reply->catalog, attempt_.creation_id) != nullptr;
  // The pause has ended before the seal.
  may_begin_again_ |=
      has_destination && is_sealed_ && !is_cancelled_ && failure_.code == ErrorCode::kNotFound;
  if (may_begin_again_) policy_.record_timeout();
  if (reply.ok() && !is_cancelled_ && !has_destination) {
    const Catalog& catalog = reply->catalog;
    const TableSpec* table = find_current_entry(catalog.tables, table_.get_origin_id());
    if (table == nullptr) {
      failure_ = {ErrorCode::kNotFound, "the table was dropped"};
      may_begin_again_ = false;
    } else if (attempt_.sources.empty() || table->id != attempt_.sources.front().id ||
               find_destination(catalog.tables, table->id) != nullptr) {
      failure_ = {ErrorCode::kCancelled, "another migration of the table has replaced it"};
      may_begin_again_ = false;
    } else if (list_with_states(catalog, table->id) != attempt_.sources ||
               find_named_snapshot(catalog.tables, table->id) != nullptr) {
      failure_ = {ErrorCode::kBusy, "other calls keep changing the table's size, name or optimizer states"};
      may_begin_again_ = true;
    } else if (!may_begin_again_) {
      failure_ = {ErrorCode::kCancelled, "another call has cancelled it, or its lease has expired"};
    }
  }
  // The source's pool resumes the writes, and works while the destination's is down.
  const PoolId pool = (attempt_.sources.empty() ? table_ : attempt_.sources.front()).pool;
  submit_command(AbandonOperation{attempt_.creation_id, pool}, &MigrationCall::handle_abandonment);
}

// After an abandonment, the table has moved or never will.
void MigrationCall::handle_abandonment(const Result<CatalogReply>& reply) {
  const auto shows_switch = [&](const TableSpec& table) {
    return table.has_moved() ? table.migration_peer == get_destination().spec.id
                             : table.creation_id == attempt_.creation_id && is_published(table.state);
  };
  if (reply.ok() && is_sealed_ && std::ranges::any_of(reply->catalog.tables, shows_switch)) {
    cancel_work();
    attempt_.catalog = reply->catalog;
    enter_phase(Phase::kSwitching);
    return await_switch(CatalogReply{.is_pending = true});
  }
  if (phase_ == Phase::kSealing)
    return abandon_migration({ErrorCode::kUnavailable, "the destination did not become durable in time"});
  if (reply.ok() && may_begin_again_ && attempt_count_ < kMaxAttemptCount) {
    BATCHSTORE_PROBE("migration.begun_again");
    return start();
  }
  const Status status{
      failure_.code == ErrorCode::kOutcomeUnknown ? ErrorCode::kUnavailable : failure_.code,
      fmt::format("the migration of table '{}' was abandoned: {}", table_.name, failure_.message)};
  reply.ok() ? finish(status) : abort(status);
}

Status MigrationCall::describe_timeout() const {
  if (!failure_.ok()) return failure_;
  Status status{ErrorCode::kTimeout, "no server made progress"};
  if (phase_ != Phase::kFetchingViews) return status;
  for (const GroupId group : find_created_table(attempt_.catalog, attempt_.creation_id)->list_groups()) {
    if (group < groups_.size() && status.code == ErrorCode::kTimeout) {
      if (Status leader = groups_[group]->get_leader().check_leader(); !leader.ok())
        status = std::move(leader);
    }
  }
  return status;
}

Status MigrationCall::get_abort_status(Status cause) const {
  if (!is_sealed_) return cause;
  return {ErrorCode::kOutcomeUnknown, "the table may have moved: " + cause.message};
}

}  // namespace batchstore::client
