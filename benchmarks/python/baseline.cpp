// The C++ side of python_client.py: looks up consecutive batches of ids, one at a time, and prints the
// rows/s. Usage: python_baseline CLUSTER_FILE IDS_FILE BATCH_SIZE CACHE_BYTES WARM_UP_SECONDS SECONDS
#include <fmt/core.h>

#include <fstream>

#include "batchstore/client.h"

namespace {

using Clock = std::chrono::steady_clock;

void exit_on_error(const batchstore::Status& status) {
  if (status.ok()) return;
  fmt::print(stderr, "{}\n", status.message);
  std::quick_exit(EXIT_FAILURE);
}

std::vector<int64_t> read_ids(const std::filesystem::path& path) {
  std::vector<int64_t> ids(std::filesystem::file_size(path) / sizeof(int64_t));
  std::ifstream(path, std::ios::binary)
      .read(reinterpret_cast<char*>(ids.data()), static_cast<std::streamsize>(ids.size() * sizeof(int64_t)));
  return ids;
}

double measure_rate(const batchstore::Table& table, std::span<const int64_t> ids, size_t batch_size,
                    double seconds) {
  std::vector<std::byte> rows(batch_size * get_row_bytes(table.get_info().options));
  const auto start = Clock::now();
  for (size_t row_count = 0;; row_count += batch_size) {
    const std::chrono::duration<double> elapsed = Clock::now() - start;
    if (elapsed.count() >= seconds) return static_cast<double>(row_count) / elapsed.count();
    exit_on_error(table.get(ids.subspan(row_count % ids.size(), batch_size), rows));
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 7) exit_on_error({batchstore::ErrorCode::kInvalidArgument, "expected 6 arguments"});
  const auto client = batchstore::Client::connect(argv[1], {.cache_bytes = std::stoull(argv[4])});
  exit_on_error(client.get_status());
  const auto table = client->open_table("items");
  exit_on_error(table.get_status());
  const std::vector<int64_t> ids = read_ids(argv[2]);
  const size_t batch_size = std::stoull(argv[3]);
  measure_rate(*table, ids, batch_size, std::stod(argv[5]));
  fmt::print("{}\n", measure_rate(*table, ids, batch_size, std::stod(argv[6])));
}
