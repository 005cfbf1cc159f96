// Reads and changes the table catalog in the metadata store, one operation at a time.
#pragma once

#include <deque>

#include "coordinator/coordinator.h"
#include "metadata/metadata_format.h"
#include "protocol/metadata_messages.h"

namespace batchstore {

class CatalogService {
 public:
  CatalogService(const CoordinatorEnvironment& environment, CoordinatorStatus& status)
      : environment_(environment), status_(status) {}

  // The newest catalog that has been read or written.
  const Catalog& get_catalog() const { return catalog_; }

  // Starts a read unless an operation is in progress.
  void refresh_if_idle();
  // Calls `on_read` with whether a read that started after this call succeeded.
  void refresh(absl::AnyInvocable<void(bool)> on_read);

  void handle_request(ConnectionId connection, const CatalogRequest& request);
  // Makes one attempt to drop `table`, unless it has been published.
  void drop_import(TableId table);

 private:
  struct Operation {
    CatalogRequest request;
    absl::AnyInvocable<void(CatalogReply)> on_reply;
    int attempt_count = 0;
  };

  void enqueue_operation(Operation operation);
  void read_catalog();
  void apply_operation(StoredValue<Catalog> stored);
  void finish_operations(size_t count, const CatalogReply& reply);

  const CoordinatorEnvironment& environment_;
  CoordinatorStatus& status_;
  Catalog catalog_;
  std::deque<Operation> operations_;
};

// Applies a request to `catalog`, whose generation it raises if it changes anything.
CatalogReply edit_catalog(Catalog& catalog, const CatalogRequest& request, uint32_t group_count);

}  // namespace batchstore
