// What the parts of one coordinator share, as standby and as leader.
#pragma once

#include "coordinator/catalog_service.h"
#include "coordinator/server_links.h"

namespace batchstore {

struct CoordinatorContext {
  const CoordinatorEnvironment& environment;
  CoordinatorStatus& status;
  ServerLinks& links;
  CatalogService& catalog;

  Duration get_time() const { return environment.runtime.get_time(); }
  const Timing& get_timing() const { return environment.config.timing; }
  const LayoutParameters& get_parameters() const { return environment.layout->get_parameters(); }
  GroupId get_group() const { return environment.config.coordinators[environment.index].group; }
  size_t get_majority() const { return get_parameters().position_count / 2 + 1; }

  template <typename Message>
  void send(ConnectionId connection, const Message& message) const {
    send_message(environment.network, connection, message);
  }
};

// A view, with what was fixed before it was written to the metadata store.
struct ViewProposal {
  GroupView view;
  Catalog catalog;
  // By position: the connection on which the server had answered, or 0. Only these are fenced. A server that
  // restarts may have lost the newest term, and a deposed leader must not begin a session with it.
  std::vector<ConnectionId> connections;
  // These are set in the first view of a term.
  uint64_t previous_leader_id = 0;
  uint8_t backoff_level = 0;
};

// Also raises the members' required stamps to the recorded ones.
inline ViewProposal make_proposal(const CoordinatorContext& context, GroupView view) {
  ViewProposal proposal{std::move(view), context.catalog.get_catalog()};
  for (Member& member : proposal.view.members) {
    member.required_stamp = std::max(member.required_stamp, context.environment.log_stamps.get_stamp(
                                                                member.server, proposal.view.history_id));
    const ServerLink& link = context.links.get_link(member.server);
    proposal.connections.push_back(link.has_replied ? link.connection : 0);
  }
  return proposal;
}

}  // namespace batchstore
