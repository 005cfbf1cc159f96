// Access to the JSON of etcd's gateway.
#pragma once

#include <nlohmann/json.hpp>

namespace batchstore {

using GatewayJson = nlohmann::json;

// Returns null if `pointer` is absent. The gateway omits zero, false and empty members.
inline const GatewayJson& find_member(const GatewayJson& root, const char* pointer) {
  static const GatewayJson null_value;
  const GatewayJson::json_pointer path(pointer);
  return root.contains(path) ? root[path] : null_value;
}

}  // namespace batchstore
