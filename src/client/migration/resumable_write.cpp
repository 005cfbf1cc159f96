#include "client/migration/resumable_write.h"

#include <algorithm>

#include "common/check.h"

namespace batchstore::client {

CallId ResumableWrite::start_attempt(absl::FunctionRef<CallId(const Rows&, StatusCallback)> start_write,
                                     StatusCallback on_complete) {
  if (rows_.versions.empty()) {
    own_versions_.resize(rows_.ids.size());
    rows_.versions = own_versions_;
  }
  if (std::ranges::all_of(rows_.versions, [](uint64_t version) { return version == 0; }))
    return start_write(rows_, std::move(on_complete));
  BATCHSTORE_PROBE("client.write_resumed");
  struct Remainder {
    std::vector<int64_t> ids;
    Buffer inputs;
    std::vector<uint64_t> versions;
  };
  auto remainder = std::make_unique<Remainder>();
  const size_t input_bytes = rows_.inputs.size() / rows_.ids.size();
  for (size_t index = 0; index < rows_.ids.size(); ++index) {
    if (rows_.versions[index] != 0) continue;
    remainder->ids.push_back(rows_.ids[index]);
    const Bytes input = rows_.inputs.subspan(index * input_bytes, input_bytes);
    remainder->inputs.insert(remainder->inputs.end(), input.begin(), input.end());
  }
  remainder->versions.resize(remainder->ids.size());
  const Rows rows{remainder->ids, remainder->inputs, remainder->versions};
  return start_write(rows, [versions = rows_.versions, remainder = std::move(remainder),
                            on_complete = std::move(on_complete)](Status status) mutable {
    auto next_version = remainder->versions.begin();
    for (uint64_t& version : versions) {
      if (version == 0) version = *next_version++;
    }
    on_complete(std::move(status));
  });
}

}  // namespace batchstore::client
