#include "protocol/write_backlog.h"

#include <fmt/format.h>

namespace batchstore {
namespace {

constexpr size_t kMaxNameCount = 3;

}  // namespace

std::string describe_write_backlog(const GroupView& view, const PositionSet& backlogged,
                                   absl::FunctionRef<std::string(ServerId)> get_server_name) {
  std::vector<std::string> names;
  for (const Position position : backlogged) {
    if (position < view.members.size() && names.size() < kMaxNameCount)
      names.push_back(get_server_name(view.members[position].server));
  }
  const size_t omitted_count = backlogged.size() - names.size();
  return fmt::format("writes are paused by the backlog of unfolded deltas on {}{}", fmt::join(names, ", "),
                     omitted_count == 0 ? "" : fmt::format(" and {} more", omitted_count));
}

}  // namespace batchstore
