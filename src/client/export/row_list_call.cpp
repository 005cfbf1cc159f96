#include "client/export/row_list_call.h"

#include <fmt/core.h>

#include <algorithm>

namespace batchstore::client {
namespace {

constexpr Duration kListTickInterval = std::chrono::milliseconds(20);

bool can_list_every_row(const Layout& layout, const PositionSet& positions) {
  const LayoutParameters& parameters = layout.get_parameters();
  for (Pattern pattern = 0; pattern < parameters.pattern_count; ++pattern) {
    for (Slot slot = 0; slot < parameters.slot_count; ++slot) {
      if (!layout.get_holders(pattern, slot).intersects(positions)) return false;
    }
  }
  return 2 * positions.size() > parameters.position_count;
}

}  // namespace

RowListCall::RowListCall(ClientContext& context, const GroupClients& groups, RowListLinks& links,
                         std::shared_ptr<const TableContext> table, const RowListArguments& arguments,
                         RowList& result, StatusCallback on_complete)
    : Call(std::move(on_complete)),
      context_(context),
      groups_(groups),
      links_(links),
      table_(std::move(table)),
      arguments_(arguments),
      result_(result),
      timer_(context.runtime.create_timer([this] { run_tick(); })) {}

void RowListCall::start() {
  result_ = {.end_row = arguments_.end_row};
  lists_.resize(table_->group_count);
  for (const GroupId group : table_->groups) restart_list(group);
  timer_->set_deadline({});
}

void RowListCall::stop() {
  timer_->cancel();
  links_.remove_call(get_id());
}

Status RowListCall::describe_timeout() const {
  for (const GroupId group : table_->groups) {
    const GroupList& list = lists_[group];
    if (Status status = groups_[group]->get_leader().check_leader(); !status.ok() && list.view_request_time)
      return status;
    if (!list.view_request_time && list.cursors.empty()) continue;
    std::string message =
        fmt::format("timed out listing the written rows of table '{}': too few servers of group {} answer",
                    table_->spec.name, group);
    absl::btree_set<ServerId> servers = list.failed_servers;
    if (servers.empty()) {
      for (const auto& [server, cursor] : list.cursors) servers.insert(server);
    }
    if (!servers.empty()) {
      message += fmt::format("; {} of them did not, such as {}", servers.size(),
                             links_.get_link(*servers.begin()).describe_peer());
    }
    return {ErrorCode::kTimeout, std::move(message)};
  }
  return {ErrorCode::kTimeout, "timed out listing the written rows"};
}

void RowListCall::run_tick() {
  timer_->set_deadline(context_.runtime.get_time() + kListTickInterval);
  for (const GroupId group : table_->groups)
    lists_[group].view_request_time ? start_list(group) : resend_requests(group);
  const auto is_complete = [](const GroupList& list) {
    return !list.view_request_time && list.cursors.empty();
  };
  if (!std::ranges::all_of(lists_, is_complete)) return;
  compact_rows();
  finish({});
}

// The rows that have been listed stay in the result.
void RowListCall::restart_list(GroupId group) {
  lists_[group].cursors.clear();
  lists_[group].view_request_time = context_.runtime.get_time() + kListTickInterval;
}

void RowListCall::start_list(GroupId group) {
  GroupList& list = lists_[group];
  LeaderLink& leader = groups_[group]->get_leader();
  const Duration now = context_.runtime.get_time();
  if (now < list.view_request_time) return;
  if (leader.get_view_time() < list.view_request_time) return leader.refresh_view();
  const GroupView& view = leader.get_view();
  const PositionSet positions = view.get_positions(MemberState::kInSync) - list.failed_positions;
  if (!can_list_every_row(*table_->layout, positions)) {
    list.failed_positions = {};
    list.view_request_time = now + kListTickInterval;
    return;
  }
  list.view_request_time.reset();
  list.request = {.table = table_->spec.id,
                  .base_table = arguments_.base_table,
                  .first_row = arguments_.first_row,
                  .positions = positions,
                  .term = view.term,
                  .commit_index = leader.get_commit_index()};
  for (const Position position : positions)
    list.cursors[view.members[position].server] = {.position = position, .progress_time = now};
  resend_requests(group);
}

void RowListCall::resend_requests(GroupId group) {
  GroupList& list = lists_[group];
  PositionSet late_positions;
  for (auto& [server, cursor] : list.cursors) {
    if (context_.runtime.get_time() - cursor.progress_time > reply_timeout_) {
      late_positions.insert(cursor.position);
      list.failed_servers.insert(server);
      if (cursor.request_id != 0) links_.get_link(server).report_silence();
    }
    if (cursor.request_id == 0) send_request(group, server, cursor);
  }
  if (late_positions.empty()) return;
  reply_timeout_ = std::min(2 * reply_timeout_, context_.options.timeout / 4);
  list.failed_positions |= late_positions;
  restart_list(group);
}

void RowListCall::send_request(GroupId group, ServerId server, Cursor& cursor) {
  RowListRequest& request = lists_[group].request;
  request.end_row = result_.end_row;
  request.first_stripe = cursor.next_stripe;
  request.position = cursor.position;
  cursor.request_id = links_.send_request(get_id(), *this, server, request);
}

void RowListCall::handle_reply(ServerId server, const RowListReply& reply) {
  const GroupId group = context_.config.servers[server].group;
  auto& cursors = lists_[group].cursors;
  const auto entry = cursors.find(server);
  if (entry == cursors.end() || entry->second.request_id != reply.request_id) return;
  Cursor& cursor = entry->second;
  cursor.request_id = 0;
  if (reply.code == ReplyCode::kRetry) return;
  if (reply.code == ReplyCode::kUnknownTable)
    return defer_finish({ErrorCode::kNotFound, fmt::format("table '{}' does not exist", table_->spec.name)});
  if (reply.code != ReplyCode::kOk) return replace_server(server);
  for (const uint64_t row : reply.rows) {
    if (row >= arguments_.first_row && row < result_.end_row)
      result_.rows.push_back(static_cast<int64_t>(row));
  }
  if (result_.rows.size() > 2 * arguments_.max_row_count) compact_rows();
  if (reply.next_stripe == 0) {
    cursors.erase(entry);
    if (cursors.empty()) timer_->set_deadline({});
    return;
  }
  cursor.next_stripe = reply.next_stripe;
  cursor.progress_time = context_.runtime.get_time();
  send_request(group, server, cursor);
}

// Other holders take its rows, so all of them start again.
void RowListCall::replace_server(ServerId server) {
  const GroupId group = context_.config.servers[server].group;
  if (group >= lists_.size()) return;
  const auto entry = lists_[group].cursors.find(server);
  if (entry == lists_[group].cursors.end()) return;
  lists_[group].failed_positions.insert(entry->second.position);
  lists_[group].failed_servers.insert(server);
  restart_list(group);
}

void RowListCall::compact_rows() {
  std::vector<int64_t>& rows = result_.rows;
  std::ranges::sort(rows);
  rows.erase(std::ranges::unique(rows).begin(), rows.end());
  if (rows.size() <= arguments_.max_row_count) return;
  result_.end_row = static_cast<uint64_t>(rows[arguments_.max_row_count]);
  rows.resize(arguments_.max_row_count);
}

}  // namespace batchstore::client
