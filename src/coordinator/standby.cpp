#include "coordinator/standby.h"

#include <spdlog/spdlog.h>

#include "common/check.h"
#include "config/cluster_layout.h"
#include "config/failure_domain.h"
#include "coordinator/heartbeat_schedule.h"
#include "coordinator/takeover_timeout.h"
#include "metadata/stable_index.h"

namespace batchstore {
namespace {

constexpr size_t kMaxClaimCount = 16;

}  // namespace

Standby::Standby(const CoordinatorContext& context, ClusterConfig& config,
                 absl::AnyInvocable<void(ViewProposal, int64_t)> on_elected)
    : context_(context),
      config_(config),
      on_elected_(std::move(on_elected)),
      timer_(context.environment.runtime.create_timer([this] { run_tick(); })) {
  const auto& coordinators = context.environment.config.coordinators;
  const auto rank = std::ranges::count(std::span(coordinators).first(context.environment.index),
                                       context.get_group(), &NodeConfig::group);
  rank_delay_ = rank * context.get_timing().heartbeat_interval / 2;
  coordinator_count_ = std::ranges::count(coordinators, context.get_group(), &NodeConfig::group);
}

Duration Standby::get_campaign_delay() const {
  return coordinator_count_ == 2 && get_newest_stamp().term != 0 ? Duration{} : rank_delay_;
}

void Standby::handle_probe_reply(ServerId server, const LeaderProbeReply& reply) {
  if (reply.has_leader_closed) return handle_leader_closure();
  if (reply.request_time != Duration::min())
    return record_server_delay(server, context_.get_time() - reply.request_time);
  if (!is_leader_suspected_ && timer_->is_set() && is_leader_overdue()) set_tick_time(context_.get_time());
}

void Standby::handle_late_leader() {
  if (timer_->is_set()) prober_.record_report(get_newest_stamp());
}

void Standby::handle_leader_closure() {
  if (missing_since_ || !timer_->is_set() || !has_leader_closed()) return;
  BATCHSTORE_PROBE("standby.leader_closed");
  const Duration campaign_time = context_.get_time() + get_campaign_delay();
  // Counts the interval that rules out a pause of this machine as over.
  missing_since_ = campaign_time - context_.get_timing().heartbeat_interval;
  set_tick_time(campaign_time);
}

bool Standby::has_leader_closed() const {
  const auto has_closed = [](const LeaderProbeReply& reply) { return reply.has_leader_closed; };
  return count_replies(has_closed) >= context_.get_majority();
}

void Standby::start_watching() {
  context_.links.set_lineage({});
  is_campaigning_ = false;
  missing_since_.reset();
  checked_view_.reset();
  metadata_monitor_.reset_history();
  set_tick_time(context_.get_time());
}

void Standby::begin_shutdown() {
  timer_->cancel();
  prober_.end_check();
  probe_servers(/*probes_all=*/true);
}

void Standby::set_tick_time(Duration time) {
  tick_time_ = time;
  timer_->set_deadline(time);
}

void Standby::run_tick() {
  const Duration now = context_.get_time();
  const Timing& timing = context_.get_timing();
  load_.record_delay(std::min(now - tick_time_, timing.heartbeat_interval));
  is_leader_suspected_ ? record_outstanding_probes() : load_.decay_peak();
  monitor_metadata_store();
  poll_read_budget();
  // The servers report a short timeout unrequested. A probe of all would itself look like load.
  const bool probes_all = should_probe_all_servers();
  is_leader_suspected_ = probes_all || is_leader_overdue();
  Duration interval = timing.heartbeat_interval;
  if (is_leader_suspected_)
    interval =
        (get_leader_silence() < timing.get_takeover_timeout() ? get_confirmation_time() : interval) / 2;
  set_tick_time(now + interval);
  missing_since_ = is_leader_missing() ? std::optional(missing_since_.value_or(now)) : std::nullopt;
  if (!missing_since_) {
    context_.status.metadata_error.clear();
    next_campaign_time_ = {};
  }
  probe_servers(probes_all);
  // While calls wait, the reads overlap the confirmation time, so that only the swap follows it.
  if (missing_since_ && !is_campaigning_ && now >= next_campaign_time_ &&
      (get_newest_stamp().term != 0 || is_leader_absence_confirmed()))
    read_view();
  if (checked_view_) continue_campaign();
}

// A blocked leader still serves reads, which a successor cannot until its own view changes succeed.
void Standby::monitor_metadata_store() {
  const auto is_blocked = [](const LeaderProbeReply& reply) {
    return reply.leader_stamp.health == LeaderHealth::kBlocked;
  };
  const bool is_leader_blocked = count_replies(is_blocked) != 0;
  is_leader_blocked ? metadata_monitor_.poll_store() : metadata_monitor_.reset_history();
}

// Servers refuse a coordinator that has missed `set-read-budget`.
void Standby::poll_read_budget() {
  if (context_.get_time() < next_budget_poll_time_ ||
      count_replies([](const LeaderProbeReply&) { return true; }) >= context_.get_majority())
    return;
  next_budget_poll_time_ = Duration::max();
  context_.environment.metadata.read_key(
      get_view_key(context_.get_group()), [this](const absl::StatusOr<MetadataEntry>& entry) {
        next_budget_poll_time_ = context_.get_time() + context_.get_timing().get_takeover_timeout();
        const absl::StatusOr<StoredValue<GroupView>> stored = decode_metadata<GroupView>(entry);
        if (stored.ok() && !is_campaigning_) adopt_read_budget(stored->value);
      });
}

bool Standby::adopt_read_budget(const GroupView& view) {
  if (view.address_hash == 0 || config_.address_revision < view.move_revision ||
      config_.address_revision >= view.address_revision)
    return false;
  spdlog::warn("cluster.toml is outdated; using read_budget {} instead of {}", view.read_budget,
               config_.read_budget);
  config_.read_budget = view.read_budget;
  config_.address_revision = view.address_revision;
  context_.links.update_topology();
  return true;
}

bool Standby::is_beside_remote_leader(ServerId server) const {
  const auto get_host = [](const NodeConfig& node) { return get_domain_key(node, DomainLevel::kHost); };
  const DomainKey host = get_host(config_.servers[server]);
  if (host == get_host(config_.coordinators[context_.environment.index])) return false;
  const uint32_t leader = get_newest_stamp().coordinator;
  return leader < config_.coordinators.size() && host == get_host(config_.coordinators[leader]);
}

void Standby::record_server_delay(ServerId server, Duration delay) {
  if (delay > load_.get_peak() && !is_beside_remote_leader(server))
    load_.record_delay(std::min(delay, context_.get_timing().heartbeat_interval));
}

// A server that fell silent together with the leader may wait for the same core.
void Standby::record_outstanding_probes() {
  const Duration leader_silence = get_leader_silence();
  for (const ServerId server : context_.links.get_servers()) {
    const ServerLink& link = context_.links.get_link(server);
    const Duration silence = link.get_silence(context_.get_time());
    if (link.has_replied && silence <= leader_silence) record_server_delay(server, silence);
  }
}

void Standby::probe_servers(bool probes_all) {
  const std::vector<ServerId>& servers = context_.links.get_servers();
  size_t sample_count = 0;
  for (size_t step = 0; step < servers.size(); ++step) {
    const ServerId server = servers[(probe_cursor_ + step) % servers.size()];
    const ServerLink& link = context_.links.get_link(server);
    // A server that has not answered does not count as a sample.
    const bool is_due = probes_all || !link.has_replied || sample_count < kMaxHeartbeatStride;
    if (!is_due || !context_.links.prepare_link(server)) continue;
    if (link.requests.empty()) ++sample_count;
    context_.links.send_probe(server, LeaderProbe{{.send_time = context_.get_time()}});
  }
  probe_cursor_ += kMaxHeartbeatStride;
}

bool Standby::has_recent_reply(ServerId server) const {
  const ServerLink& link = context_.links.get_link(server);
  return link.has_replied &&
         link.probe_reply_time >= context_.get_time() - context_.get_timing().lease_duration;
}

size_t Standby::count_replies(absl::FunctionRef<bool(const LeaderProbeReply&)> predicate) const {
  return static_cast<size_t>(std::ranges::count_if(context_.links.get_servers(), [&](ServerId server) {
    return has_recent_reply(server) && predicate(context_.links.get_link(server).probe_reply);
  }));
}

bool Standby::is_successor_requested(const LeaderProbeReply& reply) const {
  return may_have_newer_addresses_ || reply.has_leader_closed ||
         reply.leader_stamp.health == LeaderHealth::kStopping ||
         (reply.leader_stamp.health == LeaderHealth::kBlocked && metadata_monitor_.is_reliable()) ||
         prober_.is_slow(reply.leader_stamp.term);
}

// Stamps are compared on the leader's clock, so a server that receives old messages late proves nothing.
const ServerLink& Standby::find_newest_link() const {
  const auto get_order = [&](ServerId server) {
    const ServerLink& link = context_.links.get_link(server);
    const LeaderStamp& stamp = link.probe_reply.leader_stamp;
    return std::tuple(link.has_replied, stamp.term, stamp.send_time);
  };
  return context_.links.get_link(std::ranges::max(context_.links.get_servers(), {}, get_order));
}

Duration Standby::get_leader_silence() const {
  const ServerLink& link = find_newest_link();
  const LeaderProbeReply& reply = link.probe_reply;
  if (!link.has_replied || reply.leader_stamp.term == 0 || is_successor_requested(reply))
    return Duration::max();
  return context_.get_time() - link.probe_reply_time + reply.leader_silence;
}

Duration Standby::get_takeover_timeout() const {
  const Timing& timing = context_.get_timing();
  const TakeoverDelay& declared = get_newest_stamp().takeover;
  return std::max(declared.timeout, declared.is_short(timing.get_takeover_timeout())
                                        ? scale_takeover_timeout(timing, load_.get_peak())
                                        : timing.get_takeover_timeout());
}

Duration Standby::get_confirmation_time() const {
  const Timing& timing = context_.get_timing();
  const Duration timeout = get_takeover_timeout();
  return timeout < timing.get_takeover_timeout() ? std::min(timeout / 3, timing.heartbeat_interval)
                                                 : timing.heartbeat_interval;
}

bool Standby::is_overdue(const LeaderProbeReply& reply) const {
  const TakeoverDelay& declared = reply.leader_stamp.takeover;
  return declared.is_short(context_.get_timing().get_takeover_timeout()) &&
         reply.leader_silence >= declared.timeout;
}

bool Standby::is_leader_overdue() const {
  return count_replies([&](const LeaderProbeReply& reply) { return is_overdue(reply); }) >=
             context_.get_majority() &&
         get_takeover_timeout() < context_.get_timing().get_takeover_timeout();
}

// A server that has not reported has heard the leader, or waits for the same core.
bool Standby::has_short_timeout_expired() const {
  const std::vector<ServerId>& servers = context_.links.get_servers();
  // In a small group, a healthy leader is silent for most of each interval.
  const Duration slice_interval =
      context_.get_timing().heartbeat_interval / count_heartbeat_slices(servers.size());
  const Duration silence = get_leader_silence();
  const auto agrees = [&](ServerId server) {
    const ServerLink& link = context_.links.get_link(server);
    const bool has_failed_earlier = !link.has_replied || link.get_silence(context_.get_time()) > silence;
    return has_failed_earlier || is_overdue(link.probe_reply) || is_beside_remote_leader(server);
  };
  return is_leader_overdue() &&
         silence >= get_takeover_timeout() + std::max(slice_interval - get_confirmation_time(), Duration{}) +
                        get_campaign_delay() &&
         std::ranges::all_of(servers, agrees);
}

bool Standby::should_probe_all_servers() const {
  const Timing& timing = context_.get_timing();
  // The newest sample is up to one interval old.
  const Duration min_silence = std::max(get_takeover_timeout(), timing.get_takeover_timeout()) -
                               timing.get_takeover_timeout() / 2 + timing.heartbeat_interval;
  return get_leader_silence() > min_silence ||
         count_replies([&](const LeaderProbeReply& reply) { return is_successor_requested(reply); }) != 0;
}

// A leader with a saturated link still reaches some server. One that reaches only a minority reports itself
// as isolated, which counts as silence.
bool Standby::is_leader_missing() const {
  if (has_short_timeout_expired()) return true;
  const Duration timeout =
      std::max(get_takeover_timeout(), context_.get_timing().get_takeover_timeout()) + get_campaign_delay();
  const bool is_silent = get_leader_silence() >= timeout;
  const auto is_missing = [&](const LeaderProbeReply& reply) {
    return (is_silent && reply.leader_silence >= timeout) || is_successor_requested(reply);
  };
  const size_t missing_count = count_replies(is_missing);
  return missing_count >= context_.get_majority() && missing_count > count_replies(std::not_fn(is_missing));
}

void Standby::read_view() {
  is_campaigning_ = true;
  ServerEpochs epochs;
  for (const ServerId server : context_.links.get_servers())
    epochs.emplace_back(context_.links.get_link(server).probe_reply.epoch, server);
  const auto recorded_epoch = context_.environment.log_stamps.find_latest_epoch();
  context_.environment.metadata.read_key(
      get_view_key(context_.get_group()),
      [this, epochs, recorded_epoch](const absl::StatusOr<MetadataEntry>& entry) mutable {
        absl::StatusOr<StoredValue<GroupView>> stored = decode_metadata<GroupView>(entry);
        if (!stored.ok()) return abandon_campaign(stored.status());
        const GroupView& view = stored->value;
        may_have_newer_addresses_ =
            view.address_revision < config_.address_revision && view.address_hash != address_hash_;
        if (adopt_read_budget(view))
          return abandon_campaign(absl::AbortedError("the read budget has changed"));
        const auto is_stored = [&](const ViewProposal& claim) {
          return claim.view.leader_id == view.leader_id;
        };
        if (const auto claim = std::ranges::find_if(claims_, is_stored); claim != claims_.end())
          return begin_term(*claim, stored->revision);
        // Only an epoch that was recorded before the read can show that etcd has gone back in time.
        if (context_.environment.log_stamps.find_latest_epoch() >
            std::max(recorded_epoch, std::pair(view.history_id, view.epoch)))
          return abandon_campaign(absl::AbortedError("the leader has just written a view"));
        for (auto& [epoch, server] : epochs) {
          if (has_diverged(server, view)) epoch = 0;
        }
        if (const absl::Status status = check_view(view, epochs); !status.ok())
          return abandon_campaign(status);
        if (view.epoch > std::ranges::max(epochs).first && view.epoch != awaited_epoch_) {
          awaited_epoch_ = view.epoch;
          return abandon_campaign(absl::AbortedError("another coordinator has just written a view"));
        }
        read_stable_index(*std::move(stored));
      });
}

void Standby::read_stable_index(StoredValue<GroupView> stored) {
  context_.environment.metadata.read_key(
      get_stable_index_key(context_.get_group()),
      [this, stored = std::move(stored)](const absl::StatusOr<MetadataEntry>& entry) mutable {
        const absl::Status status = apply_stable_index(entry, stored.value);
        status.ok() ? read_catalog(std::move(stored)) : abandon_campaign(status);
      });
}

// Read after the view and before the swap, the catalog is at least as new as in any earlier epoch.
void Standby::read_catalog(StoredValue<GroupView> stored) {
  std::vector<std::pair<CatalogVersion, ServerId>> versions;
  const bool is_running = has_heard_leader(stored.value);
  for (const ServerId server : context_.links.get_servers()) {
    // A server that gets no views can have the catalog of a discarded history, although its lineage matches.
    const auto gets_views = [&](const Member& member) {
      return member.server == server && member.state != MemberState::kOut;
    };
    if (!has_diverged(server, stored.value) &&
        (!is_running || std::ranges::any_of(stored.value.members, gets_views)))
      versions.emplace_back(context_.links.get_link(server).probe_reply.catalog_version, server);
  }
  context_.catalog.refresh_catalog([this, versions, stored = std::move(stored)](absl::Status result) mutable {
    for (const auto& [version, server] : versions)
      result.Update(context_.catalog.check_descends_from(version, server));
    result.Update(context_.catalog.check_groups_known());
    if (!result.ok()) return abandon_campaign(result);
    BATCHSTORE_PROBE("standby.view_checked");
    checked_view_ = std::move(stored);
    continue_campaign();
  });
}

bool Standby::is_leader_absence_confirmed() const {
  Duration delay = get_confirmation_time();
  // The coordinator that has just failed as the leader may fail again.
  if (coordinator_count_ > 1 && get_newest_stamp().coordinator == context_.environment.index)
    delay += context_.get_timing().get_takeover_timeout();
  return missing_since_ && context_.get_time() - *missing_since_ >= delay;
}

void Standby::continue_campaign() {
  if (!is_leader_missing()) return abandon_campaign(absl::AbortedError("the group has a leader again"));
  if (!checked_view_ || !is_leader_absence_confirmed()) return;
  StoredValue<GroupView> stored = *std::move(checked_view_);
  checked_view_.reset();
  claim_view(std::move(stored));
}

// The backoff protects healthy leaders, and one that has ended was not healthy.
uint8_t Standby::choose_backoff_level() const {
  const LeaderStamp& stamp = get_newest_stamp();
  const bool has_ended = stamp.term == 0 || stamp.health == LeaderHealth::kStopping ||
                         stamp.coordinator == context_.environment.index || has_leader_closed();
  return stamp.takeover.backoff_level + (has_ended ? 0 : 1);
}

bool Standby::has_diverged(ServerId server, const GroupView& view) const {
  return have_diverged(context_.links.get_link(server).lineage, view.get_lineage());
}

// The other servers get no views, so they could have heard a leader of any history.
bool Standby::has_heard_leader(const GroupView& view) const {
  return std::ranges::any_of(view.members, [&](const Member& member) {
    return member.state != MemberState::kOut && !has_diverged(member.server, view) &&
           context_.links.get_link(member.server).probe_reply.leader_stamp.term != 0;
  });
}

absl::Status Standby::check_view(const GroupView& view, const ServerEpochs& epochs) const {
  const uint32_t address_revision = context_.environment.config.address_revision;
  if (address_revision < view.address_revision) {
    return absl::FailedPreconditionError(
        fmt::format("the coordinator's cluster.toml is outdated: it has address_revision {} instead of {}",
                    address_revision, view.address_revision));
  }
  std::vector<std::string> diverged_names;
  std::vector<std::string> newer_names;
  for (const auto& [epoch, server] : epochs) {
    const std::string& name = context_.environment.config.servers[server].name;
    if (has_diverged(server, view)) diverged_names.push_back(name);
    if (epoch > view.epoch) newer_names.push_back(name);
  }
  if (diverged_names.size() >= context_.get_majority()) {
    return absl::DataLossError(fmt::format("the history in etcd has diverged from that of {}; {}",
                                           fmt::join(diverged_names, " "), kRebuildAdvice));
  }
  if (!newer_names.empty()) {
    return absl::DataLossError(
        fmt::format("etcd has epoch {} but a server has seen epoch {} (newer than etcd: {}); {}", view.epoch,
                    std::ranges::max(epochs).first, fmt::join(newer_names, " "), kRebuildAdvice));
  }
  if (view.epoch != 0 && (view.members.size() != context_.get_parameters().position_count ||
                          std::any_of(view.members.begin(), view.members.end(), [&](const Member& member) {
                            return !context_.links.contains(member.server);
                          }))) {
    return absl::FailedPreconditionError(
        "the view in etcd does not match the cluster file's code and servers");
  }
  return check_log_stamps(view);
}

absl::Status Standby::check_log_stamps(const GroupView& view) const {
  const LogStampTable& stamps = context_.environment.log_stamps;
  if (const auto latest = stamps.find_latest_epoch(); latest > std::pair(view.history_id, view.epoch)) {
    return absl::DataLossError(fmt::format(
        "the servers and etcd have gone back in time: they have epoch {} of history {}, but {} has recorded "
        "epoch {} of history {}; {}",
        view.epoch, view.history_id, config_.coordinators[context_.environment.index].name, latest.second,
        latest.first, kAdoptionAdvice));
  }
  // After a restart of all servers, only the last leader's table may show that their stores are old.
  if (view.leader_id != 0 && view.leader_id != stamps.get_leader_id() && !has_heard_leader(view) &&
      context_.get_time() - missing_since_.value_or(context_.get_time()) <
          context_.get_timing().get_settle_timeout()) {
    return absl::AbortedError("the last leader may be starting");
  }
  return absl::OkStatus();
}

void Standby::claim_view(StoredValue<GroupView> stored) {
  GroupView& view = stored.value;
  for (size_t position = view.members.size(); position < context_.get_parameters().position_count;
       ++position) {
    view.members.push_back({.server = context_.links.get_servers().at(position)});
  }
  // Spares report on the leader too, but only members can open a term.
  const auto can_be_fenced = [&](const Member& member) {
    return has_recent_reply(member.server) && !has_diverged(member.server, view);
  };
  if (std::cmp_less(std::ranges::count_if(view.members, can_be_fenced), context_.get_majority()))
    return abandon_campaign(absl::AbortedError("no majority of the view's members answers"));
  if (may_have_newer_addresses_ || view.address_hash == 0) view.move_revision = config_.address_revision;
  view.address_revision = config_.address_revision;
  view.address_hash = address_hash_;
  view.read_budget = config_.read_budget;
  view.epoch = std::max(view.epoch + 1, get_min_epoch(context_.catalog.get_catalog(), config_.own_pool));
  view.term = view.epoch;
  const uint64_t previous_leader_id =
      std::exchange(view.leader_id, context_.environment.runtime.generate_random() | 1U);
  if (!has_heard_leader(view)) {
    std::vector<Epoch> server_epochs;
    for (const ServerId server : context_.links.get_servers())
      server_epochs.push_back(context_.links.get_link(server).probe_reply.epoch);
    // The last known epoch of a member that is down.
    for (const Member& member : view.members) server_epochs.push_back(get_stamp_epoch(member.required_index));
    append_branch(view.branches, {view.epoch, view.leader_id}, server_epochs);
  }
  if (claims_.size() == kMaxClaimCount) claims_.erase(claims_.begin());
  claims_.push_back(make_proposal(context_, view));
  claims_.back().previous_leader_id = previous_leader_id;
  claims_.back().backoff_level = choose_backoff_level();
  context_.environment.metadata.compare_and_swap(
      get_view_key(context_.get_group()), stored.revision, encode_metadata(claims_.back().view),
      [this](const absl::StatusOr<int64_t>& revision) {
        revision.ok() ? begin_term(claims_.back(), *revision) : abandon_campaign(revision.status());
      });
}

void Standby::begin_term(ViewProposal proposal, int64_t revision) {
  claims_.clear();
  timer_->cancel();
  prober_.end_check();
  may_have_newer_addresses_ = false;
  last_failure_ = absl::OkStatus();
  context_.status.metadata_error.clear();
  context_.links.set_lineage(proposal.view.get_lineage());
  const GroupView& view = proposal.view;
  if (is_operation_group(config_, context_.get_group()) && !view.branches.empty() &&
      view.branches.back().first_epoch == view.epoch)
    context_.catalog.begin_branch();
  on_elected_(std::move(proposal), revision);
}

void Standby::abandon_campaign(const absl::Status& cause) {
  BATCHSTORE_PROBE("standby.campaign_abandoned");
  if (!absl::IsAborted(cause)) ++context_.status.metadata_errors;
  const bool needs_operator = absl::IsDataLoss(cause) || absl::IsFailedPrecondition(cause);
  context_.status.metadata_error = needs_operator ? std::string(cause.message()) : "";
  if (std::exchange(last_failure_, cause) != cause)
    spdlog::warn("not taking over: {}", std::string(cause.message()));
  is_campaigning_ = false;
  checked_view_.reset();
  // A competing standby gets time to fence the servers, whereas etcd may just be finishing an election.
  const Timing& timing = context_.get_timing();
  next_campaign_time_ = context_.get_time() + (absl::IsUnavailable(cause) ? timing.heartbeat_interval
                                                                          : timing.get_takeover_timeout());
}

}  // namespace batchstore
