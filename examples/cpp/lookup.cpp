// Writes one row of a table and looks up three. Usage: lookup CLUSTER_FILE
#include <batchstore/client.h>

#include <cstdlib>
#include <iostream>

namespace {

void exit_on_error(const batchstore::Status& status) {
  if (status.ok()) return;
  std::cerr << status.message << '\n';
  std::quick_exit(EXIT_FAILURE);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) exit_on_error({batchstore::ErrorCode::kInvalidArgument, "usage: lookup CLUSTER_FILE"});
  const auto client = batchstore::Client::connect(argv[1]);
  exit_on_error(client.get_status());

  auto table = client->create_table("example", {.row_count = 1'000'000, .dimension = 2});
  if (table.get_status().code == batchstore::ErrorCode::kAlreadyExists) table = client->open_table("example");
  exit_on_error(table.get_status());

  const std::vector<int64_t> written_ids = {7};
  const std::vector<float> written_rows = {1.5F, 2.5F};
  exit_on_error(table->put(written_ids, std::as_bytes(std::span(written_rows))));

  const std::vector<int64_t> ids = {7, 8, 7};
  std::vector<float> rows(ids.size() * 2);
  exit_on_error(table->get(ids, std::as_writable_bytes(std::span(rows))));
  for (size_t index = 0; index < ids.size(); ++index) {
    std::cout << "row " << ids[index] << ": " << rows[2 * index] << ' ' << rows[2 * index + 1] << '\n';
  }
}
