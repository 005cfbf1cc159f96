#include "cluster/startup/listen_address.h"

#include <gmock/gmock.h>
#include <ifaddrs.h>

#include <cstring>

#include "io/socket.h"

namespace batchstore {
namespace {

using testing::ElementsAre;

// Not an IP literal, but it resolves to 127.0.1.1, as a Debian machine's own name does.
constexpr const char* kOwnNameAddress = "0x7f000101:80";

std::optional<std::string> find_interface_address() {
  std::optional<std::string> result;
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) return result;
  for (const ifaddrs* interface = interfaces; interface != nullptr; interface = interface->ifa_next) {
    if (interface->ifa_addr == nullptr || interface->ifa_addr->sa_family != AF_INET) continue;
    IpAddress address{};
    std::memcpy(&address, interface->ifa_addr, sizeof address.ipv4);
    if (!is_loopback(address) && !result) result = format_ip_address(address);
  }
  freeifaddrs(interfaces);
  return result;
}

TEST(ListenAddressTest, OwnNameStaysOnLoopbackInAClusterOnOneMachine) {
  const NodeConfig node{.address = kOwnNameAddress};
  EXPECT_THAT(
      list_bind_addresses({.servers = {node, {.address = "127.0.0.2:80"}}}, node, node.address).value(),
      ElementsAre("127.0.1.1:80"));
}

TEST(ListenAddressTest, OwnNameAddsOnlyTheInterfaceThatReachesTheCluster) {
  const std::optional<std::string> interface = find_interface_address();
  if (!interface) GTEST_SKIP() << "this machine has only loopback addresses";
  const ClusterConfig config{.servers = {{.address = kOwnNameAddress},
                                         {.address = "127.0.1.1:81"},
                                         {.address = *interface + ":82"}}};
  EXPECT_THAT(list_bind_addresses(config, config.servers[0], kOwnNameAddress).value(),
              ElementsAre("127.0.1.1:80", *interface + ":80"));
  EXPECT_THAT(list_bind_addresses(config, config.servers[1], "127.0.1.1:81").value(),
              ElementsAre("127.0.1.1:81"));
}

TEST(ListenAddressTest, ListenAddressReplacesEveryHostAndTheMainPort) {
  const NodeConfig node{
      .address = "192.0.2.1:80", .metrics_address = "192.0.2.1:81", .listen_address = "[::]:7400"};
  EXPECT_THAT(list_bind_addresses({}, node, node.address).value(), ElementsAre("[::]:7400"));
  EXPECT_THAT(list_bind_addresses({}, node, node.metrics_address).value(), ElementsAre("[::]:81"));
}

}  // namespace
}  // namespace batchstore
