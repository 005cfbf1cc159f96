#include "client/read/suspect_list.h"

#include <algorithm>
#include <utility>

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
  return can_have_failed(positions) ? positions : PositionSet{};
}

// More members than the distance can have failed if the group could evict them, as those of a zone.
bool SuspectList::can_have_failed(const PositionSet& positions) {
  const LayoutParameters& parameters = layout_.get_parameters();
  if (positions.size() <= std::max(parameters.distance - 1, parameters.position_count / 4)) return true;
  if (2 * positions.size() >= parameters.position_count) return false;
  if (positions != std::exchange(checked_positions_, positions))
    is_durable_ = layout_.is_durable_without(positions);
  return is_durable_;
}

}  // namespace batchstore::client
