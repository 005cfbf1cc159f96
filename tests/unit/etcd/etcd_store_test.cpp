#include "etcd/etcd_store.h"

#include <gmock/gmock.h>

#include <csignal>
#include <optional>
#include <thread>

#include "unit/etcd/etcd_cluster.h"

namespace batchstore {
namespace {

using testing::HasSubstr;

// Answers each read with `read_body` on a persistent connection, and drops the connection on each swap.
class FakeGateway {
 public:
  // The first `refusal_count` reads get HTTP status 503, as during an election.
  explicit FakeGateway(std::string read_body, int refusal_count = 0)
      : read_body_(std::move(read_body)), refusal_count_(refusal_count) {}
  ~FakeGateway() {
    shutdown(listener_, SHUT_RDWR);
    acceptor_.join();
  }

  std::string get_endpoint() const { return "http://" + port_.get_address(); }
  int get_swap_count() const { return swap_count_; }

 private:
  void accept_connections() {
    std::vector<std::jthread> threads;
    for (int socket = 0; (socket = accept4(listener_, nullptr, nullptr, SOCK_CLOEXEC)) >= 0;) {
      threads.emplace_back([this, socket] { serve_connection(FileDescriptor(socket)); });
    }
  }

  void serve_connection(const FileDescriptor& socket) {
    std::string request;
    for (char byte = 0; recv(socket.get(), &byte, 1, 0) == 1;) {
      request += byte;
      if (request.ends_with("/v3/kv/txn")) {
        ++swap_count_;
        return;
      }
      if (byte != '}') continue;
      const std::string status = refusal_count_-- > 0 ? "503 Service Unavailable" : "200 OK";
      const std::string response = "HTTP/1.1 " + status +
                                   "\r\nContent-Length: " + std::to_string(read_body_.size()) + "\r\n\r\n" +
                                   read_body_;
      send(socket.get(), response.data(), response.size(), MSG_NOSIGNAL);
    }
  }

  const std::string read_body_;
  std::atomic<int> refusal_count_;
  const ReservedPort port_;
  const int listener_ = port_.start_listening();
  std::atomic<int> swap_count_ = 0;
  std::thread acceptor_{[this] { accept_connections(); }};
};

constexpr const char* kEmptyRangeBody = R"({"header":{"revision":"1"}})";

class EtcdStoreTest : public LoopTest {
 protected:
  void open_store(const EtcdConfig& config, const std::string& key_prefix = "test/") {
    store_ = create_etcd_store(*loop_, config, key_prefix).value();
  }

  absl::StatusOr<MetadataEntry> read_once() {
    std::optional<absl::StatusOr<MetadataEntry>> result;
    store_->read_key("key", [&](absl::StatusOr<MetadataEntry> entry) { result = std::move(entry); });
    BATCHSTORE_CHECK(!result && run_until([&] { return result.has_value(); }));
    return *result;
  }

  absl::StatusOr<int64_t> swap_once(int64_t expected_revision, const Buffer& value) {
    std::optional<absl::StatusOr<int64_t>> result;
    store_->compare_and_swap("key", expected_revision, value,
                             [&](absl::StatusOr<int64_t> revision) { result = std::move(revision); });
    BATCHSTORE_CHECK(!result && run_until([&] { return result.has_value(); }));
    return *result;
  }

  // Repeats `request` while etcd starts up, elects a leader or is too slow.
  template <typename Request>
  auto retry_while_unavailable(Request request) {
    const Duration deadline = loop_->get_time() + std::chrono::seconds(60);
    auto result = request();
    while (absl::IsUnavailable(result.status()) && loop_->get_time() < deadline) {
      run_for(std::chrono::milliseconds(20));
      result = request();
    }
    return result;
  }

  MetadataEntry read_entry() {
    return retry_while_unavailable([&] { return read_once(); }).value();
  }

  // Replaces the key's value and returns its new revision.
  int64_t store_value(const Buffer& value) {
    const int64_t old_revision = read_entry().revision;
    int attempt_count = 0;
    const absl::StatusOr<int64_t> result = retry_while_unavailable([&] {
      ++attempt_count;
      return swap_once(old_revision, value);
    });
    const MetadataEntry entry = read_entry();
    EXPECT_EQ(entry.value, value);
    EXPECT_GT(entry.revision, old_revision);
    // A retry conflicts with an attempt that timed out but was applied.
    if (attempt_count == 1 || !absl::IsAborted(result.status())) {
      EXPECT_EQ(result.value(), entry.revision);
    }
    return entry.revision;
  }

  absl::Status get_swap_error(int64_t expected_revision) {
    return retry_while_unavailable([&] { return swap_once(expected_revision, Buffer(99)); }).status();
  }

  std::unique_ptr<MetadataStore> store_;
};

TEST_F(EtcdStoreTest, SwapsOnlyAtTheExpectedRevision) {
  const EtcdCluster cluster(1, /*has_tls=*/false);
  open_store(cluster.get_config());
  EXPECT_EQ(read_entry().revision, 0);
  EXPECT_TRUE(absl::IsAborted(get_swap_error(5)));
  Buffer binary_value(200'000);
  for (size_t i = 0; i < binary_value.size(); ++i) binary_value[i] = static_cast<std::byte>(mix_bits(i));
  const int64_t first_revision = store_value(binary_value);
  const int64_t second_revision = store_value({});
  EXPECT_TRUE(absl::IsAborted(get_swap_error(0)));
  EXPECT_TRUE(absl::IsAborted(get_swap_error(first_revision)));
  EXPECT_EQ(read_entry().revision, second_revision);
  open_store(cluster.get_config(), "other/");
  EXPECT_EQ(read_entry().revision, 0);
}

TEST_F(EtcdStoreTest, ThreeMembersWithTlsSurviveOneKilledAndRefuseWithoutQuorum) {
  const EtcdCluster cluster(3, /*has_tls=*/true);
  for (const std::string& endpoint : cluster.get_config().endpoints) {
    EtcdConfig config = cluster.get_config();
    config.endpoints = {endpoint};
    open_store(config);
    read_entry();
  }
  const int64_t revision = store_value(Buffer(1));
  open_store(cluster.get_config());
  cluster.signal_member(0, SIGKILL);
  EXPECT_EQ(read_entry().revision, revision);
  store_value(Buffer(2));
  cluster.signal_member(1, SIGSTOP);
  EXPECT_TRUE(absl::IsUnavailable(read_once().status()));  // The last member's copy may be stale.
}

TEST_F(EtcdStoreTest, TlsVerifiesBothSides) {
  const EtcdCluster cluster(1, /*has_tls=*/true);
  const EtcdConfig& valid = cluster.get_config();
  open_store(valid);
  store_value(Buffer(1));
  const ScratchDirectory directory;
  const EtcdConfig foreign = create_certificates(directory);
  for (const EtcdConfig& config :
       {EtcdConfig{valid.endpoints, valid.ca_file},
        EtcdConfig{valid.endpoints, valid.ca_file, foreign.certificate_file, foreign.key_file},
        EtcdConfig{valid.endpoints, foreign.ca_file, valid.certificate_file, valid.key_file}}) {
    open_store(config);
    EXPECT_THAT(read_once().status().ToString(), HasSubstr(valid.endpoints[0]));
  }
}

TEST_F(EtcdStoreTest, SwapWithoutResponseIsNeverSentAgain) {
  const FakeGateway first(kEmptyRangeBody);
  const FakeGateway second(kEmptyRangeBody);
  open_store({{first.get_endpoint(), second.get_endpoint()}});
  read_entry();  // Leaves a connection that libcurl could reuse.
  EXPECT_TRUE(absl::IsUnavailable(swap_once(0, {}).status()));
  store_.reset();
  ASSERT_TRUE(run_until([&] { return first.get_swap_count() + second.get_swap_count() > 0; }));
  EXPECT_EQ(first.get_swap_count() + second.get_swap_count(), 1);
}

TEST_F(EtcdStoreTest, UnsentSwapMovesToTheNextEndpoint) {
  const ReservedPort closed_port;
  const FakeGateway gateway(kEmptyRangeBody);
  open_store({{"http://" + closed_port.get_address(), gateway.get_endpoint()}});
  EXPECT_TRUE(absl::IsUnavailable(swap_once(0, {}).status()));
  EXPECT_TRUE(run_until([&] { return gateway.get_swap_count() == 1; }));
  store_.reset();
}

TEST_F(EtcdStoreTest, ReadPassesASilentEndpointAndIgnoresTheProxyVariable) {
  const ReservedPort closed_port;
  const ReservedPort silent_port;
  silent_port.start_listening();
  setenv("http_proxy", ("http://" + closed_port.get_address()).c_str(), 1);
  unsetenv("no_proxy");
  unsetenv("NO_PROXY");
  const FakeGateway gateway(kEmptyRangeBody);
  open_store({{"http://" + silent_port.get_address(), gateway.get_endpoint() + "/"}});
  EXPECT_EQ(read_entry().revision, 0);
  store_.reset();
}

TEST_F(EtcdStoreTest, ReadRepeatsARefusedAttemptWhileAnotherEndpointIsSilent) {
  const ReservedPort silent_port;
  silent_port.start_listening();
  const FakeGateway gateway(kEmptyRangeBody, /*refusal_count=*/1);
  open_store({{gateway.get_endpoint(), "http://" + silent_port.get_address()}});
  EXPECT_TRUE(read_once().ok());
  store_.reset();
}

TEST_F(EtcdStoreTest, ForeignResponseIsNotAMissingKey) {
  for (const char* body : {"{}", "<html>", "[1]", R"({"header":{"revision":"1"},"kvs":[{"value":3}]})"}) {
    const FakeGateway gateway(body);
    open_store({{gateway.get_endpoint()}});
    EXPECT_THAT(retry_while_unavailable([&] { return read_once(); }).status().ToString(),
                HasSubstr("v3 API"));
    store_.reset();
  }
}

TEST_F(EtcdStoreTest, NoCallbackRunsAfterDestruction) {
  const ReservedPort closed_port;
  open_store({{"http://" + closed_port.get_address()}});
  for (int i = 0; i < 100; ++i) store_->read_key("key", [](const auto& /*result*/) { FAIL(); });
  store_.reset();
  run_for(std::chrono::milliseconds(10));
}

TEST_F(EtcdStoreTest, InvalidConfigurationIsRefused) {
  const ScratchDirectory directory;
  const std::filesystem::path missing_file = directory / "missing";
  for (const auto& [config, expected_text] : std::vector<std::pair<EtcdConfig, std::string>>{
           {{}, "at least one endpoint"},
           {{{"127.0.0.1:2379"}}, "http:// or https://"},
           {{{"http://127.0.0.1:2379"}, missing_file}, "because TLS files are set"},
           {{{"https://127.0.0.1:2379"}, {}, missing_file}, "set together"},
           {{{"https://127.0.0.1:2379"}, missing_file}, missing_file}}) {
    EXPECT_THAT(create_etcd_store(*loop_, config, "").status().ToString(), HasSubstr(expected_text));
  }
}

}  // namespace
}  // namespace batchstore
