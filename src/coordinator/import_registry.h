// Tells each part of a running import about the other parts, and renews the lease of its table. Pure.
#pragma once

#include <map>

#include "coordinator/lease_registry.h"
#include "protocol/import_part_messages.h"

namespace batchstore {

// All state comes from the parts' latest requests.
class ImportRegistry {
 public:
  explicit ImportRegistry(LeaseRegistry& leases) : leases_(leases) {}

  ImportPartReply handle_request(ConnectionId connection, const ImportPartRequest& request,
                                 const Catalog& catalog, Duration now);
  void handle_disconnect(ConnectionId connection);
  void remove_silent_parts(Duration now);

 private:
  struct Part {
    ImportPartRequest request;
    ConnectionId connection = 0;
    Duration request_time{};
    std::string conflict;  // Why the import has failed. Kept, because the part that differs disconnects.
  };

  ImportPartReply register_part(ConnectionId connection, const ImportPartRequest& request,
                                const Catalog& catalog, Duration now);
  const ImportPartRequest* find_part(const std::string& name, uint32_t index) const;
  ImportPartReply summarize_parts(const ImportPartRequest& request) const;
  void compare_content_hashes(const ImportPartRequest& request);

  LeaseRegistry& leases_;
  std::map<std::pair<std::string, uint32_t>, Part> parts_;  // By table name and part index.
};

}  // namespace batchstore
