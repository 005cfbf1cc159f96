#include "coordinator/copy_service.h"

#include "common/check.h"

namespace batchstore {

CopyService::CopyService(const CoordinatorEnvironment& environment, const ServerLinks& links,
                         const GroupState& group, const PlanState& state, RoundScheduler& scheduler,
                         CoordinatorStatus& status)
    : environment_(environment),
      links_(links),
      state_(state),
      start_time_(group.start_time),
      scheduler_(scheduler),
      status_(status),
      lending_(environment, group, scheduler, status),
      foreign_links_(
          {environment.runtime, environment.network}, environment.config.servers,
          {[this](ServerId server, Bytes frame) { return handle_server_frame(server, frame); },
           [this](ServerId server) { directory_.remove_location(make_auxiliary_location(server)); }}) {
  for (const Member& member : group.view.members) servers_.push_back(member.server);
  for (const ServerId server : links.get_servers()) {
    if (std::ranges::count(group.view.members, server, &Member::server) == 0) servers_.push_back(server);
  }
}

CopyLocation CopyService::get_location(ServerId server) const {
  const std::vector<Member>& members = state_.view->members;
  const auto member = std::ranges::find(members, server, &Member::server);
  return member == members.end() ? make_auxiliary_location(server)
                                 : static_cast<CopyLocation>(member - members.begin());
}

void CopyService::observe_view() {
  // Only a drop and a restore change a row without a commit.
  const Epoch previous_epoch = std::exchange(epoch_, state_.view->epoch);
  directory_.remove_tables([&](TableId table) {
    return state_.tables->find_visible_table(table) == nullptr ||
           std::ranges::any_of(state_.view->restore_cuts, [&](const RestoreCut& cut) {
             return cut.table == table && cut.is_final && cut.end_epoch > previous_epoch;
           });
  });
  for (Position position = 0; position < state_.view->members.size(); ++position) {
    const ServerId server = state_.view->members[position].server;
    if (server == servers_[position]) continue;
    const auto spare = std::ranges::find(servers_, server);
    scheduler_.replace_member(position, static_cast<Position>(spare - servers_.begin()));
    std::swap(servers_[position], *spare);
    directory_.remove_location(position);
    directory_.remove_location(make_auxiliary_location(server));
  }
  update_spares();
}

void CopyService::update_spares() {
  const Duration now = environment_.runtime.get_time();
  std::vector<Spare> spares;
  for (size_t position = state_.view->members.size(); position < servers_.size(); ++position) {
    const ServerId server = servers_[position];
    const ServerLink& link = links_.get_link(server);
    // A probe of this term has given the server the round clock.
    if (link.has_replied && link.probe_reply.is_ready && link.probe_reply.request_time >= start_time_ &&
        link.get_silence(now) < environment_.config.timing.lag_timeout &&
        std::ranges::count(state_.view->drained, server) == 0) {
      spares.push_back({server, static_cast<Position>(position)});
    }
  }
  planner_.set_spares(std::move(spares));
}

void CopyService::observe_servers(Round round, Round round_trip_rounds) {
  for (const ServerId server : servers_) {
    // A new connection may lead to a new process, or have lost reports.
    const ConnectionId connection = links_.get_link(server).connection;
    const ConnectionId previous = std::exchange(connections_[server], connection);
    if (previous != 0 && previous != connection) directory_.remove_location(get_location(server));
  }
  update_spares();
  planner_.get_loans().remove_expired_servers(round);
  directory_.set_round_trip(static_cast<uint32_t>(
      std::min<Round>(round_trip_rounds, scheduler_.count_rounds(Calendar::kMaxWaitQuanta / 4))));
  status_.hot_copies = directory_.count_copies();
}

bool CopyService::handle_server_frame(ServerId server, Bytes frame) {
  return dispatch_message<CopyReport>(frame, [&](const CopyReport& report) {
    directory_.record_report(get_location(server), report.key, report.copy, report.is_loaded);
  });
}

bool CopyService::handle_leader_frame(Bytes frame) {
  return dispatch_message<GroupLoad>(frame,
                                     [&](const GroupLoad& report) { return lending_.handle_report(report); });
}

void CopyService::add_rows(PlanTask& task) const {
  const PlanRequest& request = task.request;
  PlanJob& job = task.job;
  if (!request.allows_copies) return;
  for (size_t index = 0; index < job.requests.size(); ++index)
    job.rows.push_back(
        request.get_row_key(request.items[task.is_drafted ? task.draft.kept_requests[index] : index]));
  for (const ServerId server : request.excluded_servers)
    job.excluded_locations.push_back(get_location(server));
}

// A copy serves all clients, so its sources follow from the placement and not from one client's request.
std::optional<HotRow> CopyService::describe_row(const RowKey& key) const {
  const PositionSet holders = state_.tables->get_holders(key);
  if (holders.empty()) return std::nullopt;
  const TableEntry& table = *state_.tables->find_visible_table(key.table);
  const Layout& layout = *environment_.layout;
  const Pattern pattern = table.placement.get_pattern(key.stripe);
  const auto slot = static_cast<Slot>(key.slot);
  const std::optional<uint64_t> row = table.placement.find_row(key.stripe, slot);
  if (!row || table.record_bytes > environment_.config.limits.hot_copy_bytes ||
      state_.is_closed(key, pattern * layout.get_parameters().slot_count + slot)) {
    return std::nullopt;
  }
  return HotRow{.key = key,
                .request = {pattern, layout.get_plain_position(pattern, slot)},
                .holders = holders,
                .version = table.spec.is_imported_row(*row) ? kImportedVersion : Version{}};
}

void CopyService::count_requests(Round round, std::span<PlanJob* const> jobs) {
  directory_.count_requests(round, jobs, [this](const RowKey& key) { return describe_row(key); });
}

CopySource CopyService::get_source(CopyLocation location, uint32_t offset, bool is_copy) const {
  const Round round = scheduler_.get_round() + offset;
  if (is_member_location(location))
    return {servers_[location], state_.view->term, round, is_copy, static_cast<Position>(location)};
  const ServerId server = get_auxiliary_server(location);
  return links_.contains(server) ? CopySource{server, state_.view->term, round, is_copy}
                                 : planner_.get_loans().get_source(server, round);
}

void CopyService::send_loads(std::span<PlanJob* const> jobs) {
  for (const PlannedLoad& load : scheduler_.get_planned_loads()) send_load(load);
  lending_.record_requests(jobs);
}

void CopyService::send_load(const PlannedLoad& load) {
  const HotRow& row = *load.row;
  const TableEntry& table = *state_.tables->find_visible_table(row.key.table);
  CopyLoad message{.copy = row.id,
                   .key = row.key,
                   .hash_id = table.spec.get_hash_id(),
                   .row = table.placement.find_row(row.key.stripe, static_cast<Slot>(row.key.slot)).value(),
                   .record_bytes = static_cast<uint32_t>(table.record_bytes),
                   .is_holder = row.is_holder(load.location),
                   .min_version = row.version,
                   .read_index = state_.commit_index};
  const PlanTable plan_table{row.key.table};
  const PlanItem item{.stripe = row.key.stripe};
  state_.pins.list_pins({&plan_table, 1}, {&item, 1}, message.pins);
  for (const Grant grant : load.grants)
    message.sources.push_back(get_source(grant.position, grant.round_offset, /*is_copy=*/false));
  if (load.copy_read)
    message.sources.push_back(
        get_source(load.copy_read->location, load.copy_read->round_offset, /*is_copy=*/true));
  ++status_.copy_loads;
  status_.granted_tokens += message.sources.size();

  const ServerId server = is_member_location(load.location) ? state_.view->members[load.location].server
                                                            : get_auxiliary_server(load.location);
  if (!links_.contains(server)) {
    BATCHSTORE_PROBE("copy.loaded_in_other_group");
    return foreign_links_.send(server, message);
  }
  if (!is_member_location(load.location)) BATCHSTORE_PROBE("copy.loaded_on_spare");
  send_message(environment_.network, links_.get_link(server).connection, message);
}

void CopyService::list_grants(const PlanJob& job, std::vector<CopyGrant>& grants) const {
  for (const CopyRead& read : job.copy_reads) {
    const CopySource source = get_source(read.location, read.round_offset, /*is_copy=*/true);
    const HotRow& row = *job.hot_rows[read.request];
    grants.push_back(
        {read.request, source.server, source.term, read.round_offset, source.round, row.id, row.version});
  }
}

}  // namespace batchstore
