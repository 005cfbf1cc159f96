#include "metrics/metrics_endpoint.h"

#include <fcntl.h>
#include <microhttpd.h>
#include <prometheus/text_serializer.h>

#include <future>

#include "common/errors.h"
#include "io/socket.h"

namespace batchstore {
namespace {

constexpr Duration kCollectTimeout = std::chrono::seconds(2);
constexpr unsigned kMaxScrapeConnections = 32;
constexpr unsigned kIdleScrapeSeconds = 5;

// Uses libmicrohttpd, because the HTTP server in Debian's prometheus-cpp is built without IPv6.
class HttpEndpoint : public MetricsEndpoint {
 public:
  HttpEndpoint(EventLoop& loop, std::function<MetricFamilies()> collect_metrics)
      : loop_(loop), collect_metrics_(std::move(collect_metrics)) {}

  absl::Status start_daemon(const std::string& address) {
    BATCHSTORE_ASSIGN_OR_RETURN(const HostAndPort parsed, parse_address(address));
    BATCHSTORE_ASSIGN_OR_RETURN(const IpAddress host, resolve_host(parsed.host));
    const auto socket = open_listening_socket(host, parsed.port, std::chrono::seconds(kIdleScrapeSeconds));
    if (!socket.ok()) return socket.status();
    const int daemon_socket = fcntl(socket->get(), F_DUPFD_CLOEXEC, 0);  // The daemon closes it.
    if (daemon_socket < 0) return absl::ErrnoToStatus(errno, "cannot duplicate the socket");
    daemon_.reset(MHD_start_daemon(MHD_USE_POLL_INTERNAL_THREAD, 0, nullptr, nullptr, handle_request, this,
                                   MHD_OPTION_LISTEN_SOCKET, daemon_socket, MHD_OPTION_CONNECTION_LIMIT,
                                   kMaxScrapeConnections, MHD_OPTION_CONNECTION_TIMEOUT, kIdleScrapeSeconds,
                                   MHD_OPTION_END));
    return daemon_ ? absl::OkStatus() : make_failed_precondition("cannot start the HTTP server's thread");
  }

 private:
  static MHD_Result handle_request(void* endpoint, MHD_Connection* connection, const char* path,
                                   const char* /*method*/, const char* /*version*/, const char* /*body*/,
                                   size_t* /*body_bytes*/, void** /*request_state*/) {
    const bool is_scrape = std::string_view(path) == "/metrics";
    std::string text = is_scrape ? static_cast<HttpEndpoint*>(endpoint)->format_metrics() : "";
    const std::unique_ptr<MHD_Response, void (*)(MHD_Response*)> response(
        MHD_create_response_from_buffer(text.size(), text.data(), MHD_RESPMEM_MUST_COPY),
        MHD_destroy_response);
    if (!response) return MHD_NO;
    MHD_add_response_header(response.get(), "Content-Type", "text/plain; version=0.0.4; charset=utf-8");
    const unsigned scrape_status = text.empty() ? MHD_HTTP_SERVICE_UNAVAILABLE : MHD_HTTP_OK;
    return MHD_queue_response(connection, is_scrape ? scrape_status : MHD_HTTP_NOT_FOUND, response.get());
  }

  // A stalled loop yields no samples. Scrapes share the pending callback, so at most one is posted.
  std::string format_metrics() {
    if (!result_.valid() || result_.wait_for(Duration{}) == std::future_status::ready) {
      std::packaged_task<MetricFamilies()> task(collect_metrics_);
      result_ = task.get_future();
      loop_.post(std::move(task));
    }
    if (result_.wait_for(kCollectTimeout) != std::future_status::ready) return {};
    return prometheus::TextSerializer().Serialize(result_.get());
  }

  EventLoop& loop_;
  std::function<MetricFamilies()> collect_metrics_;
  std::future<MetricFamilies> result_;  // Used only by the daemon's thread.
  std::unique_ptr<MHD_Daemon, void (*)(MHD_Daemon*)> daemon_{nullptr, MHD_stop_daemon};
};

}  // namespace

absl::StatusOr<std::unique_ptr<MetricsEndpoint>> MetricsEndpoint::start(
    const std::string& address, EventLoop& loop, std::function<MetricFamilies()> collect_metrics) {
  auto endpoint = std::make_unique<HttpEndpoint>(loop, std::move(collect_metrics));
  BATCHSTORE_RETURN_IF_ERROR(
      add_error_context("metrics_address " + address, endpoint->start_daemon(address)));
  return endpoint;
}

}  // namespace batchstore
