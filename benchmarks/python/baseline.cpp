// The C++ side of the Python benchmarks. It makes one call at a time on table "items".
// For python_client.py, it looks up consecutive batches of ids, and prints the rows/s:
//   python_baseline CLUSTER_FILE IDS_FILE BATCH_SIZE CACHE_BYTES WARM_UP_SECONDS SECONDS
// For bulk_writes.py, it writes them, and prints the calls, their seconds and their CPU seconds:
//   python_baseline CLUSTER_FILE IDS_FILE BATCH_SIZE VALUES_FILE OPERATION LEARNING_RATE SECONDS
#include <fmt/core.h>

#include <ctime>
#include <fstream>
#include <map>

#include "batchstore/client.h"

namespace {

using Clock = std::chrono::steady_clock;

void exit_on_error(const batchstore::Status& status) {
  if (status.ok()) return;
  fmt::print(stderr, "{}\n", status.message);
  std::quick_exit(EXIT_FAILURE);
}

template <typename Value>
std::vector<Value> read_values(const std::filesystem::path& path) {
  std::vector<Value> values(std::filesystem::file_size(path) / sizeof(Value));
  std::ifstream(path, std::ios::binary)
      .read(reinterpret_cast<char*>(values.data()),
            static_cast<std::streamsize>(values.size() * sizeof(Value)));
  return values;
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

batchstore::TableWrite make_write(const batchstore::Table& table, const std::string& operation,
                                  double learning_rate) {
  using batchstore::OptimizerKind;
  using batchstore::WriteType;
  if (operation == "put" || operation == "add")
    return {table, operation == "put" ? WriteType::kPut : WriteType::kAdd};
  const std::map<std::string, OptimizerKind> kinds = {{"sgd", OptimizerKind::kSgd},
                                                      {"adagrad", OptimizerKind::kAdagrad},
                                                      {"row_wise_adagrad", OptimizerKind::kRowWiseAdagrad},
                                                      {"adam", OptimizerKind::kAdam}};
  batchstore::TableWrite write{
      .table = table, .type = WriteType::kGradient, .step = {kinds.at(operation), learning_rate}};
  if (write.step.kind == OptimizerKind::kSgd) return write;
  const auto state = table.open_optimizer_state(write.step.kind);
  exit_on_error(state.get_status());
  write.optimizer_state = *state;
  return write;
}

// The inputs are those of Inputs in bulk_writes.py. The first call is not timed.
void measure_writes(const batchstore::Client& client, batchstore::TableWrite write,
                    std::span<const int64_t> ids, std::span<const std::byte> values, size_t batch_size,
                    double seconds) {
  const size_t row_bytes = get_row_bytes(write.table.get_info().options);
  const size_t input_count = ids.size() / batch_size;
  const auto write_input = [&](size_t index) {
    write.ids = ids.subspan(index % input_count * batch_size, batch_size);
    write.values = values.subspan(index % (input_count + 1) * row_bytes, batch_size * row_bytes);
    write.step.step_number = index + 1;
    exit_on_error(client.write_many({&write, 1}));
  };
  write_input(0);
  const auto start = Clock::now();
  const std::clock_t initial_cpu_time = std::clock();
  std::chrono::duration<double> elapsed{};
  size_t call_count = 0;
  for (; elapsed.count() < seconds; elapsed = Clock::now() - start) write_input(++call_count);
  fmt::print("{} {} {}\n", call_count, elapsed.count(),
             static_cast<double>(std::clock() - initial_cpu_time) / CLOCKS_PER_SEC);
}

}  // namespace

int main(int argc, char** argv) {
  const bool is_write = argc == 8;
  if (argc != 7 && !is_write)
    exit_on_error({batchstore::ErrorCode::kInvalidArgument, "expected 6 or 7 arguments"});
  const auto client =
      batchstore::Client::connect(argv[1], {.cache_bytes = is_write ? 0 : std::stoull(argv[4])});
  exit_on_error(client.get_status());
  const auto table = client->open_table("items");
  exit_on_error(table.get_status());
  const std::vector<int64_t> ids = read_values<int64_t>(argv[2]);
  const size_t batch_size = std::stoull(argv[3]);
  if (is_write) {
    measure_writes(*client, make_write(*table, argv[5], std::stod(argv[6])), ids,
                   read_values<std::byte>(argv[4]), batch_size, std::stod(argv[7]));
    return EXIT_SUCCESS;
  }
  measure_rate(*table, ids, batch_size, std::stod(argv[5]));
  fmt::print("{}\n", measure_rate(*table, ids, batch_size, std::stod(argv[6])));
}
