// Tells each part of a running import about the other parts, and drops the imports that no process runs.
#pragma once

#include <map>

#include "coordinator/catalog_service.h"
#include "protocol/import_part_messages.h"

namespace batchstore {

// Exists while its coordinator leads kImportRegistryGroup. All state comes from the parts' latest requests.
class ImportRegistry {
 public:
  ImportRegistry(Runtime& runtime, CatalogService& catalog);

  ImportPartReply handle_request(ConnectionId connection, const ImportPartRequest& request);
  void handle_disconnect(ConnectionId connection);

 private:
  struct Part {
    ImportPartRequest request;
    ConnectionId connection = 0;
    Duration request_time{};
    std::string conflict;  // Why the import has failed. Kept, because the part that differs disconnects.
  };

  ImportPartReply register_part(ConnectionId connection, const ImportPartRequest& request);
  const ImportPartRequest* find_part(const std::string& name, uint32_t index) const;
  ImportPartReply summarize_parts(const ImportPartRequest& request) const;
  void compare_content_hashes(const ImportPartRequest& request);
  void drop_orphaned_imports();

  Runtime& runtime_;
  CatalogService& catalog_;
  std::map<std::pair<std::string, uint32_t>, Part> parts_;  // By table name and part index.
  std::map<TableId, uint32_t> remaining_sweeps_;            // Until an import without a part 0 is dropped.
  std::unique_ptr<Timer> sweep_timer_;
};

}  // namespace batchstore
