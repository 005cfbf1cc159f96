#include "metrics/metrics_endpoint.h"

#include <prometheus/exposer.h>

#include <future>

#include "common/errors.h"

namespace batchstore {
namespace {

constexpr Duration kCollectTimeout = std::chrono::seconds(2);

class LoopCollector : public prometheus::Collectable {
 public:
  LoopCollector(EventLoop& loop, std::function<MetricFamilies()> collect_metrics)
      : loop_(loop), collect_metrics_(std::move(collect_metrics)) {}

  // A stalled loop yields no samples. Scrapes share the pending callback, so at most one is posted.
  MetricFamilies Collect() const override {
    const std::lock_guard lock(mutex_);
    if (!result_.valid() || result_.wait_for(Duration{}) == std::future_status::ready) {
      std::packaged_task<MetricFamilies()> task(collect_metrics_);
      result_ = task.get_future();
      loop_.post(std::move(task));
    }
    return result_.wait_for(kCollectTimeout) == std::future_status::ready ? result_.get() : MetricFamilies{};
  }

 private:
  EventLoop& loop_;
  std::function<MetricFamilies()> collect_metrics_;
  mutable std::mutex mutex_;
  mutable std::future<MetricFamilies> result_;
};

class ExposerEndpoint : public MetricsEndpoint {
 public:
  // With two workers and a short timeout, one idle connection does not delay a scrape.
  ExposerEndpoint(const std::string& address, std::shared_ptr<LoopCollector> collector)
      : collector_(std::move(collector)),
        exposer_(std::vector<std::string>{"listening_ports", address, "num_threads", "2",
                                          "request_timeout_ms", "3000"}) {
    exposer_.RegisterCollectable(collector_);
  }

 private:
  std::shared_ptr<LoopCollector> collector_;
  prometheus::Exposer exposer_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<MetricsEndpoint>> MetricsEndpoint::start(
    const std::string& address, EventLoop& loop, std::function<MetricFamilies()> collect_metrics) {
  try {
    return std::make_unique<ExposerEndpoint>(
        address, std::make_shared<LoopCollector>(loop, std::move(collect_metrics)));
  } catch (const std::runtime_error&) {
    return make_failed_precondition("cannot listen on metrics_address {}: it is in use or not on this host",
                                    address);
  }
}

}  // namespace batchstore
