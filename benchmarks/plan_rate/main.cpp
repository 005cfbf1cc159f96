// Measures how many plan requests per second one running leader answers. Each connection keeps one message of
// requests for uniformly random rows of the cluster's first table in flight, and reads no symbol.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <thread>

#include "common/check.h"
#include "config/cluster_layout.h"
#include "config/config_file.h"
#include "io/tcp_network.h"
#include "placement/placement.h"
#include "protocol/catalog_messages.h"
#include "protocol/plan_messages.h"

namespace batchstore {
namespace {

struct Options {
  std::string cluster_file;
  uint32_t coordinator = 0;
  uint32_t thread_count = 6;
  uint32_t connection_count = 300;
  uint32_t item_count = 32;
  uint32_t cached_item_count = 0;
  uint32_t batch_size = 1;
  uint32_t seconds = 5;
};

struct Totals {
  std::atomic<uint64_t> planned_count = 0;
  std::atomic<uint64_t> refused_count = 0;
};

template <typename T>
T get_value_or_exit(absl::StatusOr<T> result) {
  if (result.ok()) return *std::move(result);
  fmt::print(stderr, "{}\n", result.status().ToString());
  std::quick_exit(1);
}

class PlanLoad : private NetworkHandler {
 public:
  PlanLoad(const Options& options, const ClusterConfig& config, Totals& totals)
      : options_(options),
        config_(config),
        totals_(totals),
        layout_(get_value_or_exit(make_cluster_layout(config))),
        loop_(get_value_or_exit(EventLoop::create())),
        network_(create_tcp_network(
            *loop_,
            get_value_or_exit(NetworkIdentity::load_client(config.cluster_id, config.client_secret_file)),
            {.encryption = get_value_or_exit(parse_encryption(config.encryption))})) {}

  void run_load() {
    for (uint32_t index = 0; index < options_.connection_count / options_.thread_count; ++index) {
      send_message(*network_, network_->connect(config_.coordinators.at(options_.coordinator).address, *this),
                   CatalogRequest{});
    }
    const auto timer = loop_->create_timer([this] { loop_->stop(); });
    timer->set_deadline(loop_->get_time() + std::chrono::seconds(options_.seconds + 2));
    loop_->run();
  }

 private:
  void on_frame(ConnectionId connection, Role /*peer_role*/, Bytes frame) override {
    if (decode_message(frame, reply_)) {
      if (reply_.is_not_leader)
        on_disconnect(0, absl::FailedPreconditionError("--coordinator no longer leads"));
      if (reply_.change_log_id != 0) {  // One change behind, so that the cached items must be looked up.
        request_.change_log_id = reply_.change_log_id;
        request_.cache_cursor = std::max<uint64_t>(reply_.cache_cursor, 1) - 1;
      }
      for (const EncodedPlan& plan : reply_.plans)
        ++(plan.code == ReplyCode::kOk ? totals_.planned_count : totals_.refused_count);
      if (reply_.plans.empty() || reply_.plans.back().request_id % options_.batch_size != 0) return;
    } else {
      adopt_catalog(frame);
    }
    batch_.requests.clear();
    for (Buffer& storage : encoded_requests_)
      batch_.requests.push_back(encode_plan_request(draw_request(), storage));
    send_message(*network_, connection, batch_);
    batch_.first_request_id += options_.batch_size;
  }

  const PlanRequest& draw_request() {
    draw_items(options_.item_count, request_.items);
    draw_items(options_.cached_item_count, request_.cached_items);
    return request_;
  }

  void draw_items(size_t count, std::vector<PlanItem>& items) {
    items.clear();
    while (items.size() < count) {
      const RowLocation row = placement_.value().locate_row(loop_->generate_random() % row_count_);
      if (row.group != config_.coordinators[options_.coordinator].group) continue;
      items.push_back(
          {row.stripe, row.pattern, layout_->get_plain_position(row.pattern, row.slot), row.slot});
    }
  }

  void adopt_catalog(Bytes frame) {
    CatalogReply reply;
    BATCHSTORE_CHECK(decode_message(frame, reply));
    if (reply.catalog.tables.empty()) {
      on_disconnect(0, absl::FailedPreconditionError("--coordinator must lead a cluster that has a table"));
    }
    const TableSpec& table = reply.catalog.tables.front();
    request_.table = table.id;
    row_count_ = table.options.row_count;
    placement_.emplace(table, layout_->get_parameters());
  }

  void on_disconnect(ConnectionId /*connection*/, const absl::Status& cause) override {
    get_value_or_exit<int>(cause);
  }

  const Options& options_;
  const ClusterConfig& config_;
  Totals& totals_;
  std::shared_ptr<const Layout> layout_;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<Network> network_;
  std::optional<Placement> placement_;
  uint64_t row_count_ = 0;
  PlanRequest request_{.allows_copies = true};
  std::vector<Buffer> encoded_requests_{options_.batch_size};
  PlanRequestBatch batch_{.group = config_.coordinators.at(options_.coordinator).group};
  PlanBatch reply_;
};

int run_benchmark(int argc, char** argv) {
  Options options;
  CLI::App app("Measures the plan requests per second of one leader");
  app.option_defaults()->always_capture_default();
  app.add_option("--cluster", options.cluster_file)->required();
  app.add_option("--coordinator", options.coordinator, "Index of a leader in the cluster file");
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  app.add_option("--connections", options.connection_count);
  app.add_option("--items", options.item_count, "Rows per request");
  app.add_option("--cached-items", options.cached_item_count, "Cache hits per request");
  app.add_option("--batch", options.batch_size, "Requests per message, as from a gateway")
      ->check(CLI::Range(size_t{1}, kMaxPlanBatchRequests));
  app.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  const ClusterConfig config = get_value_or_exit(load_cluster_config(options.cluster_file));
  Totals totals;
  std::vector<std::jthread> threads(options.thread_count);
  for (std::jthread& thread : threads)
    thread = std::jthread([&] { PlanLoad(options, config, totals).run_load(); });
  std::this_thread::sleep_for(std::chrono::seconds(1));
  totals.planned_count = totals.refused_count = 0;
  std::this_thread::sleep_for(std::chrono::seconds(options.seconds));
  fmt::print("{} plans/s of {} rows, {} refusals/s\n", totals.planned_count / options.seconds,
             options.item_count, totals.refused_count / options.seconds);
  return 0;
}

}  // namespace
}  // namespace batchstore

int main(int argc, char** argv) {
  try {
    return batchstore::run_benchmark(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
