#include "etcd/gateway_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <array>

#include "common/check.h"
#include "io/background_thread.h"

namespace batchstore {
namespace {

// etcd's default limit on a value is 1.5 MiB, which base64 makes 2 MiB.
constexpr size_t kMaxResponseBytes = size_t{16} << 20U;
constexpr size_t kMaxQuotedResponseBytes = 200;
constexpr int kIdlePollMilliseconds = 60'000;

size_t append_to_response(const char* data, size_t /*element_size*/, size_t size, void* context) {
  auto& response = *static_cast<std::string*>(context);
  if (response.size() + size > kMaxResponseBytes) return 0;
  response.append(data, size);
  return size;
}

// libcurl calls this when it is connected, just before it sends the request.
int mark_as_sent(void* is_sent, char* /*peer_ip*/, char* /*local_ip*/, int /*peer_port*/,
                 int /*local_port*/) {
  *static_cast<bool*>(is_sent) = true;
  return CURL_PREREQFUNC_OK;
}

template <typename Value>
void set_option(CURL* handle, CURLoption option, Value value) {
  BATCHSTORE_CHECK(curl_easy_setopt(handle, option, value) == CURLE_OK);
}

void set_tls_options(CURL* handle, const EtcdConfig& config) {
  if (!config.ca_file.empty()) {
    set_option(handle, CURLOPT_CAINFO, config.ca_file.c_str());
    set_option(handle, CURLOPT_CAPATH, nullptr);  // Trust no authority of the system besides.
  }
  if (!config.certificate_file.empty()) {
    set_option(handle, CURLOPT_SSLCERT, config.certificate_file.c_str());
    set_option(handle, CURLOPT_SSLKEY, config.key_file.c_str());
  }
}

}  // namespace

struct GatewayClient::Transfer {
  GatewayRequest request;
  size_t endpoint = 0;
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle{nullptr, curl_easy_cleanup};
  bool is_sent = false;
  std::string response;
  std::array<char, CURL_ERROR_SIZE> error_text{};
  std::vector<std::string> failures;  // One per attempt.
};

GatewayClient::GatewayClient(EtcdConfig config) : config_(std::move(config)) {
  static const CURLcode initialization_result = curl_global_init(CURL_GLOBAL_DEFAULT);
  multi_handle_ = curl_multi_init();
  BATCHSTORE_CHECK(initialization_result == CURLE_OK && multi_handle_ != nullptr);
  // With "hasleader", a member that is cut off from its quorum refuses at once instead of timing out.
  for (const char* header : {"Content-Type: application/json", "Expect:", "Grpc-Metadata-hasleader: true"}) {
    headers_ = curl_slist_append(headers_, header);
  }
  thread_ = start_background_thread("etcd", [this] { run_transfers(); });
}

GatewayClient::~GatewayClient() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  curl_multi_wakeup(multi_handle_);
  thread_.join();
  for (const Transfer& transfer : transfers_) curl_multi_remove_handle(multi_handle_, transfer.handle.get());
  transfers_.clear();
  curl_multi_cleanup(multi_handle_);
  curl_slist_free_all(headers_);
}

void GatewayClient::send_request(GatewayRequest request) {
  const std::scoped_lock lock(mutex_);
  submitted_requests_.push_back(std::move(request));
  curl_multi_wakeup(multi_handle_);
}

void GatewayClient::run_transfers() {
  while (start_submitted_requests()) {
    int count = 0;
    curl_multi_perform(multi_handle_, &count);
    while (const CURLMsg* message = curl_multi_info_read(multi_handle_, &count)) {
      finish_attempt(message->easy_handle, message->data.result);
    }
    curl_multi_poll(multi_handle_, nullptr, 0, kIdlePollMilliseconds, nullptr);
  }
}

// Returns false if the client is stopping.
bool GatewayClient::start_submitted_requests() {
  const std::scoped_lock lock(mutex_);
  for (GatewayRequest& request : std::exchange(submitted_requests_, {})) {
    start_attempt(transfers_.emplace_back(Transfer{std::move(request), preferred_endpoint_}));
  }
  return !is_stopping_;
}

void GatewayClient::start_attempt(Transfer& transfer) {
  transfer.handle.reset(curl_easy_init());
  transfer.is_sent = false;
  transfer.response.clear();
  CURL* handle = transfer.handle.get();
  set_option(handle, CURLOPT_URL, (config_.endpoints[transfer.endpoint] + transfer.request.path).c_str());
  set_option(handle, CURLOPT_POSTFIELDS, transfer.request.body.c_str());
  set_option(handle, CURLOPT_HTTPHEADER, headers_);
  set_option(handle, CURLOPT_HTTP_VERSION, int64_t{CURL_HTTP_VERSION_1_1});
  set_option(handle, CURLOPT_PROXY, "");  // Overrides http_proxy and its relatives.
  set_option(handle, CURLOPT_NOSIGNAL, 1L);
  const bool can_skip_endpoint =
      transfer.request.is_idempotent && transfer.failures.empty() && config_.endpoints.size() >= 3;
  const Duration timeout = can_skip_endpoint ? kFirstAttemptTimeout : kAttemptTimeout;
  set_option(handle, CURLOPT_TIMEOUT_MS, timeout / std::chrono::milliseconds(1));
  set_option(handle, CURLOPT_ERRORBUFFER, transfer.error_text.data());
  set_option(handle, CURLOPT_WRITEFUNCTION, append_to_response);
  set_option(handle, CURLOPT_WRITEDATA, &transfer.response);
  set_option(handle, CURLOPT_PREREQFUNCTION, mark_as_sent);
  set_option(handle, CURLOPT_PREREQDATA, &transfer.is_sent);
  if (!transfer.request.is_idempotent) {
    // libcurl silently sends a request again when a reused connection closes without a response. A swap
    // that had been applied would then be reported as a conflict.
    set_option(handle, CURLOPT_FRESH_CONNECT, 1L);
    set_option(handle, CURLOPT_FORBID_REUSE, 1L);
  }
  set_tls_options(handle, config_);
  BATCHSTORE_CHECK(curl_multi_add_handle(multi_handle_, handle) == CURLM_OK);
}

void GatewayClient::finish_attempt(CURL* handle, CURLcode result) {
  const auto transfer =
      std::ranges::find(transfers_, handle, [](const Transfer& candidate) { return candidate.handle.get(); });
  int64_t http_status = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &http_status);
  curl_multi_remove_handle(multi_handle_, handle);
  if (result == CURLE_OK && http_status == 200) {
    transfer->request.on_response(std::move(transfer->response));
    transfers_.erase(transfer);
    return;
  }
  const std::string cause =
      result == CURLE_OK
          ? absl::StrCat("HTTP status ", http_status, ": ",
                         absl::CHexEscape(transfer->response.substr(0, kMaxQuotedResponseBytes)))
          : absl::StrCat(curl_easy_strerror(result), " (", transfer->error_text.data(), ")");
  transfer->failures.push_back(absl::StrCat(config_.endpoints[transfer->endpoint], ": ", cause));
  const size_t next_endpoint = (transfer->endpoint + 1) % config_.endpoints.size();
  if (preferred_endpoint_ == transfer->endpoint) preferred_endpoint_ = next_endpoint;
  transfer->endpoint = next_endpoint;
  if (transfer->failures.size() < config_.endpoints.size() &&
      (transfer->request.is_idempotent || !transfer->is_sent)) {
    return start_attempt(*transfer);
  }
  transfer->request.on_response(
      absl::UnavailableError("etcd request failed: " + absl::StrJoin(transfer->failures, "; ")));
  transfers_.erase(transfer);
}

}  // namespace batchstore
