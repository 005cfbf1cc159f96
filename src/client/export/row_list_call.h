// Asks the servers which rows of a table may have been written. Each row is listed by one holder.
//
// A group's list starts from a view that was requested after the call began. It needs the replies of a
// majority that has seen no later term, so that view's commit index covers every acknowledged write.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "client/export/row_list.h"
#include "client/export/row_list_links.h"
#include "client/group_client.h"

namespace batchstore::client {

class RowListCall final : public Call, private RowListLinks::Requester {
 public:
  // `result` must outlive the call.
  RowListCall(ClientContext& context, const GroupClients& groups, RowListLinks& links,
              std::shared_ptr<const TableContext> table, const RowListArguments& arguments, RowList& result,
              StatusCallback on_complete);

  void on_group_change() override { timer_->set_deadline({}); }

 private:
  // One server's share of a group's list.
  struct Cursor {
    Position position = 0;
    StripeId next_stripe = 0;
    uint64_t request_id = 0;  // 0 while the request must be sent again.
    Duration progress_time{};
  };

  struct GroupList {
    std::optional<Duration> view_request_time;  // Set while it waits for a view.
    PositionSet failed_positions;
    RowListRequest request;
    absl::btree_set<ServerId> failed_servers;   // For the message. Unlike failed_positions, never reset.
    absl::btree_map<ServerId, Cursor> cursors;  // Of the unfinished servers.
  };

  void start() override;
  void stop() override;
  Status describe_timeout() const override;
  void handle_reply(ServerId server, const RowListReply& reply) override;
  void replace_server(ServerId server) override;

  void run_tick();
  void restart_list(GroupId group);
  void start_list(GroupId group);
  void resend_requests(GroupId group);
  void send_request(GroupId group, ServerId server, Cursor& cursor);
  void compact_rows();

  ClientContext& context_;
  const GroupClients& groups_;
  RowListLinks& links_;
  std::shared_ptr<const TableContext> table_;
  RowListArguments arguments_;
  RowList& result_;
  std::vector<GroupList> lists_;
  Duration reply_timeout_ = std::chrono::seconds(1);  // Doubles when it expires.
  std::unique_ptr<Timer> timer_;
};

}  // namespace batchstore::client
