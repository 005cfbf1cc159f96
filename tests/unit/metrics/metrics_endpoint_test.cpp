#include "metrics/metrics_endpoint.h"

#include <gtest/gtest.h>

#include "config/text_file.h"
#include "support/reserved_port.h"

namespace batchstore {
namespace {

TEST(MetricsEndpoint, FailsAScrapeWhileTheLoopStalls) {
  const std::unique_ptr<EventLoop> loop = EventLoop::create().value();
  const ReservedPort port;
  const auto endpoint = MetricsEndpoint::start(port.get_address(), *loop, [] { return MetricFamilies{}; });
  ASSERT_TRUE(endpoint.ok());
  const FileDescriptor socket = port.connect_socket();
  ASSERT_TRUE(write_fully(socket.get(), "GET /metrics HTTP/1.1\r\nHost: node\r\n\r\n"));
  std::string status_line(12, ' ');
  ASSERT_EQ(recv(socket.get(), status_line.data(), status_line.size(), MSG_WAITALL), 12);
  EXPECT_EQ(status_line, "HTTP/1.1 503");
}

}  // namespace
}  // namespace batchstore
