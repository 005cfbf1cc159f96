// Table::migrate and Table::cancel_migration.
#include "client/api/cancellation_scope.h"
#include "client/api/catalog_access.h"
#include "client/api/deadline_scope.h"
#include "client/api/row_calls.h"

namespace batchstore {

// Runs on the calling thread with a core of its own, so it never delays the client's lookups.
Status Table::migrate(const std::string& pool, const MigrationProgress& on_progress) const {
  const Client::State& client = *state_->client;
  client::TableBinding& binding = *state_->binding;
  if (Status status = client::refresh_binding(client, binding).get_status(); !status.ok()) return status;
  TableSpec table = *binding.get_spec();
  if (binding.follows_name()) table.creation_id = binding.get_creation_id();
  ClientOptions options = client.options;
  options.cache_bytes = 0;
  options.deduplicate = false;
  const auto engine = client::ClientEngine::create(client.access, options, client::kImportIoThreadCount);
  if (!engine.ok()) return engine.get_status();
  Status result;
  const std::stop_token stop_token = client::CancellationScope::get_token();
  (*engine)->core->migrate_table(
      table, pool,
      [&](uint64_t row_count, uint64_t total_row_count) {
        return (!on_progress || on_progress(row_count, total_row_count)) && !stop_token.stop_requested();
      },
      [&](Status status) {
        result = std::move(status);
        (*engine)->loop->stop();
      });
  (*engine)->loop->run();
  // Without this, get_info would show the earlier pool until the handle's next call on rows.
  if (result.ok()) std::ignore = client::refresh_binding(client, binding);
  return result;
}

Status Table::cancel_migration() const {
  const Client::State& client = *state_->client;
  const client::DeadlineScope deadline_scope(client.options.timeout);
  const Result<CatalogReply> reply = client::refresh_binding(client, *state_->binding);
  if (!reply.ok()) return reply.get_status();
  const TableSpec* destination = find_destination(reply->catalog.tables, state_->binding->get_spec()->id);
  if (destination == nullptr) return {};
  // The source's pool resumes the writes, and works while the destination's is down.
  const AbandonOperation command{destination->creation_id, state_->binding->get_spec()->pool};
  return client::update_catalog(client, command).get_status();
}

}  // namespace batchstore
