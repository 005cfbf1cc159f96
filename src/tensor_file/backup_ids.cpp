#include "tensor_file/backup_ids.h"

#include <algorithm>

namespace batchstore {

Status BackupIds::take_ids(size_t max_count, const std::function<bool()>& should_continue,
                           std::vector<int64_t>& ids) {
  if (taken_count_ == list_.rows.size()) {
    if (Status status = list_next_rows(should_continue); !status.ok()) return status;
  }
  const std::span rows =
      std::span(list_.rows).subspan(taken_count_, std::min(max_count, list_.rows.size() - taken_count_));
  ids.assign(rows.begin(), rows.end());
  taken_count_ += rows.size();
  return {};
}

Status BackupIds::list_next_rows(const std::function<bool()>& should_continue) {
  RowListArguments arguments{.first_row = list_.end_row, .end_row = end_id_};
  // The rows that were added since the base snapshot are listed if they are written.
  if (source_.base && arguments.first_row < source_.base->get_info().options.row_count) {
    arguments.base_table = source_.base->get_state().binding->get_spec()->id;
    arguments.end_row = std::min(end_id_, source_.base->get_info().options.row_count);
  }
  const Table::State& table = source_.table.get_state();
  client::OperationRequest request{.timeout = table.client->options.timeout};
  request.parts.push_back({[&](ClientCore& core, const client::CallPart& /*part*/, Duration deadline,
                               StatusCallback on_complete) {
    return core.list_written_rows(*table.binding->get_spec(), arguments, list_, deadline,
                                  std::move(on_complete));
  }});
  taken_count_ = 0;
  const Operation operation = table.client->thread->submit_operation(std::move(request));
  while (!operation.wait_for(kProgressInterval)) {
    if (!should_continue()) operation.cancel();
  }
  return operation.wait();
}

}  // namespace batchstore
