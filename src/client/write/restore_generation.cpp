#include "client/write/restore_generation.h"

#include "client/catalog/view_lifetime.h"

namespace batchstore::client {

uint64_t get_known_restore_generation(const RestoreGenerations& generations, const TableSpec& table) {
  const auto known = generations.find(table.creation_id);
  return std::max(table.restore_generation, known == generations.end() ? 0 : known->second);
}

// Any group's view serves, because a restore ends only after all groups have its catalog.
std::optional<uint64_t> find_view_generation(const GenerationHistory& history, const GroupClients& groups,
                                             LeaderLink& leader, Duration call_time,
                                             uint64_t known_generation) {
  const auto get_view_time = [](const auto& group) {
    const LeaderLink& link = group->get_leader();
    return link.get_catalog_progress().served_generation == 0 ? Duration::min() : link.get_view_time();
  };
  const auto& newest = *std::ranges::max_element(groups, {}, get_view_time);
  const uint64_t generation = newest->get_leader().get_catalog_progress().served_generation;
  const Duration lifetime = generation < known_generation ? Duration{} : kViewLifetime;
  if (get_view_time(newest) < call_time - lifetime / 2) leader.refresh_view();
  if (get_view_time(newest) < call_time - lifetime) return std::nullopt;
  return std::min(generation, history.find_generation(call_time + kMaxViewDelay));
}

Status describe_missing_view(const LeaderLink& leader) {
  const Status status = leader.check_leader();
  return status.ok() ? Status{ErrorCode::kTimeout, "the leader has not answered"} : status;
}

RestoreGenerationCall::RestoreGenerationCall(ClientContext& context, const GroupClients& groups,
                                             const RestoreGenerations& generations,
                                             const std::shared_ptr<const TableContext>& table,
                                             int64_t first_id, Duration call_time, ResultCallback on_complete)
    : Call([this](Status status) {
        on_result_(status.ok() ? Result<uint64_t>(generation_) : Result<uint64_t>(std::move(status)));
      }),
      history_(context.generations),
      call_time_(call_time),
      groups_(groups),
      group_(
          table->placement.locate_row(static_cast<uint64_t>(first_id) % table->spec.options.row_count).group),
      generation_(get_known_restore_generation(generations, table->spec)),
      on_result_(std::move(on_complete)) {}

void RestoreGenerationCall::on_group_change() {
  const std::optional<uint64_t> generation =
      find_view_generation(history_, groups_, groups_[group_]->get_leader(), call_time_, generation_);
  if (!generation) return;
  generation_ = *generation;
  finish({});
}

}  // namespace batchstore::client
