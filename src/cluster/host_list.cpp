#include "cluster/host_list.h"

namespace batchstore {

uint32_t count_servers(const std::vector<Host>& hosts) {
  uint32_t server_count = 0;
  for (const Host& host : hosts) server_count += host.server_count;
  return server_count;
}

}  // namespace batchstore
