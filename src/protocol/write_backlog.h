// Names the members whose retained deltas pause a group's writes, for `cluster status` and a write's error.
#pragma once

#include <absl/functional/function_ref.h>

#include "protocol/group_view.h"

namespace batchstore {

// `backlogged` has at least one position of `view`. Names the servers of the first few.
std::string describe_write_backlog(const GroupView& view, const PositionSet& backlogged,
                                   absl::FunctionRef<std::string(ServerId)> get_server_name);

}  // namespace batchstore
