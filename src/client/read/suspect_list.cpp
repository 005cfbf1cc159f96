#include "client/read/suspect_list.h"

#include <algorithm>

#include "protocol/read_messages.h"

namespace batchstore::client {

void SuspectList::add_suspect(ServerId server, const GroupView& view, Duration expiry_time) {
  remove_suspect(server);
  const auto member = std::ranges::find(view.members, server, &Member::server);
  const Position position =
      member == view.members.end() ? kCopyPosition : static_cast<Position>(member - view.members.begin());
  suspects_.push_back({{server, position}, expiry_time});
}

PositionSet SuspectList::list_suspects(Duration now, std::vector<ServerId>& other_servers) {
  if (suspects_.empty()) return {};
  std::erase_if(suspects_, [&](const Suspect& suspect) { return suspect.expiry_time <= now; });
  PositionSet positions;
  for (const Suspect& suspect : suspects_) {
    if (suspect.source.position != kCopyPosition) {
      positions.insert(suspect.source.position);
    } else if (other_servers.size() < kMaxExcludedServers) {
      other_servers.push_back(suspect.source.server);
    }
  }
  return positions.size() <= max_member_count_ ? positions : PositionSet{};
}

}  // namespace batchstore::client
