#include "demo/demo_cluster.h"

#include "bench/row_content.h"
#include "cluster/polling.h"
#include "tensor_file/npy_format.h"
#include "tensor_file/output_file.h"
#include "tensor_file/table_transfer.h"

namespace batchstore {
namespace {

absl::Status write_npy_file(const std::filesystem::path& path, uint64_t row_count, uint32_t row_bytes) {
  OutputFile file;
  BATCHSTORE_RETURN_IF_ERROR(file.open_file(path));
  const std::string header = make_npy_header(DataType::kFloat32, row_count, row_bytes / sizeof(float));
  BATCHSTORE_RETURN_IF_ERROR(file.append_bytes(std::as_bytes(std::span(header))));
  Buffer row(row_bytes);
  for (uint64_t id = 0; id < row_count; ++id) {
    fill_row(id, kImportedTag, row);
    BATCHSTORE_RETURN_IF_ERROR(file.append_bytes(row));
  }
  return file.commit_file();
}

}  // namespace

DemoCluster::~DemoCluster() {
  if (directory_.empty()) return;
  // A cluster that failed to start has stopped its own nodes.
  const absl::Status status =
      report_.cluster_file.empty() ? absl::OkStatus() : stop_local_cluster(directory_);
  std::error_code ignored_error;
  if (status.ok()) {
    std::filesystem::remove_all(directory_, ignored_error);
  } else {
    fmt::print(stderr, "batchstore: {}: {}\n", directory_.string(), std::string(status.message()));
  }
}

absl::Status DemoCluster::start_cluster(uint32_t server_count, std::optional<std::string> code) {
  std::string directory = std::filesystem::temp_directory_path() / "batchstore-demo-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return make_file_error(directory, "cannot create");
  directory_ = directory;
  const ClusterOptions cluster{.code = std::move(code), .read_budget = kDemoReadBudget, .audit_log = true};
  BATCHSTORE_ASSIGN_OR_RETURN(report_, start_local_cluster({directory_, server_count, cluster}));
  return absl::OkStatus();
}

absl::Status DemoCluster::import_table(uint64_t row_count, uint32_t row_bytes) const {
  const std::filesystem::path path = directory_ / "embeddings.npy";
  BATCHSTORE_RETURN_IF_ERROR(write_npy_file(path, row_count, row_bytes));
  const Result<Client> client = Client::connect(report_.cluster_file);
  if (!client.ok()) return convert_client_status(client.get_status());
  const ImportOptions options{.on_progress = [](uint64_t, uint64_t) { return !is_wait_cancelled(); }};
  return convert_client_status(import_files(*client, kDemoTableName, {&path, 1}, options).get_status());
}

}  // namespace batchstore
