#include "etcd/gateway_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <array>
#include <map>

#include "common/check.h"
#include "io/background_thread.h"

namespace batchstore {
namespace {

// etcd's default limit on a value is 1.5 MiB, which base64 makes 2 MiB.
constexpr size_t kMaxResponseBytes = size_t{16} << 20U;
constexpr size_t kMaxQuotedResponseBytes = 200;
constexpr Duration kIdlePollTimeout = std::chrono::seconds(60);

using Clock = std::chrono::steady_clock;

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

struct GatewayClient::Attempt {
  Attempt(CURLM* owner, size_t endpoint_index) : multi_handle(owner), endpoint(endpoint_index) {}
  ~Attempt() { curl_multi_remove_handle(multi_handle, handle.get()); }

  CURLM* multi_handle;
  size_t endpoint;
  bool is_sent = false;
  std::string response;
  std::array<char, CURL_ERROR_SIZE> error_text{};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle{curl_easy_init(), curl_easy_cleanup};
};

struct GatewayClient::Transfer {
  GatewayRequest request;
  size_t next_endpoint = 0;
  size_t attempt_count = 0;
  Clock::time_point start_time = Clock::now();
  Clock::time_point hedge_time;
  std::list<Attempt> attempts;                  // In progress; at most one per endpoint.
  std::map<std::string, std::string> failures;  // The last cause, by endpoint.
};

GatewayClient::GatewayClient(EtcdConfig config, bool requires_leader) : config_(std::move(config)) {
  for (std::string& endpoint : config_.endpoints) {
    if (endpoint.ends_with('/')) endpoint.pop_back();
  }
  static const CURLcode initialization_result = curl_global_init(CURL_GLOBAL_DEFAULT);
  multi_handle_ = curl_multi_init();
  BATCHSTORE_CHECK(initialization_result == CURLE_OK && multi_handle_ != nullptr);
  for (const char* header : {"Content-Type: application/json", "Expect:"}) {
    headers_ = curl_slist_append(headers_, header);
  }
  if (requires_leader) headers_ = curl_slist_append(headers_, "Grpc-Metadata-hasleader: true");
  thread_ = start_background_thread("etcd", [this] { run_transfers(); });
}

GatewayClient::~GatewayClient() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  curl_multi_wakeup(multi_handle_);
  thread_.join();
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
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(start_hedges());
    curl_multi_poll(multi_handle_, nullptr, 0, static_cast<int>(timeout.count()), nullptr);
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

// Returns the time until the next hedge is due.
Duration GatewayClient::start_hedges() {
  const Clock::time_point now = Clock::now();
  Duration delay = kIdlePollTimeout;
  for (Transfer& transfer : transfers_) {
    if (!transfer.request.is_idempotent || now - transfer.start_time >= kAttemptTimeout) continue;
    if (now >= transfer.hedge_time) start_attempt(transfer);
    delay = std::min(delay, transfer.hedge_time - now);
  }
  return delay;
}

void GatewayClient::start_attempt(Transfer& transfer) {
  transfer.hedge_time = Clock::now() + kHedgeInterval;
  const size_t endpoint_count = config_.endpoints.size();
  if (transfer.attempts.size() == endpoint_count) return;
  size_t endpoint = transfer.next_endpoint;
  while (std::ranges::count(transfer.attempts, endpoint, &Attempt::endpoint) != 0) {
    endpoint = (endpoint + 1) % endpoint_count;
  }
  transfer.next_endpoint = (endpoint + 1) % endpoint_count;
  ++transfer.attempt_count;
  Attempt& attempt = transfer.attempts.emplace_back(multi_handle_, endpoint);
  configure_attempt(attempt, transfer.request);
  BATCHSTORE_CHECK(curl_multi_add_handle(multi_handle_, attempt.handle.get()) == CURLM_OK);
}

void GatewayClient::configure_attempt(Attempt& attempt, const GatewayRequest& request) const {
  CURL* handle = attempt.handle.get();
  set_option(handle, CURLOPT_URL, (config_.endpoints[attempt.endpoint] + request.path).c_str());
  if (!request.body.empty()) set_option(handle, CURLOPT_POSTFIELDS, request.body.c_str());
  set_option(handle, CURLOPT_HTTPHEADER, headers_);
  set_option(handle, CURLOPT_HTTP_VERSION, int64_t{CURL_HTTP_VERSION_1_1});
  set_option(handle, CURLOPT_PROXY, "");  // Overrides http_proxy and its relatives.
  set_option(handle, CURLOPT_NOSIGNAL, 1L);
  set_option(handle, CURLOPT_TIMEOUT_MS,
             request.attempt_timeout.value_or(kAttemptTimeout) / std::chrono::milliseconds(1));
  set_option(handle, CURLOPT_ERRORBUFFER, attempt.error_text.data());
  set_option(handle, CURLOPT_WRITEFUNCTION, append_to_response);
  set_option(handle, CURLOPT_WRITEDATA, &attempt.response);
  set_option(handle, CURLOPT_PREREQFUNCTION, mark_as_sent);
  set_option(handle, CURLOPT_PREREQDATA, &attempt.is_sent);
  if (!request.is_idempotent) {
    // libcurl silently sends a request again when a reused connection closes without a response. A swap
    // that had been applied would then be reported as a conflict.
    set_option(handle, CURLOPT_FRESH_CONNECT, 1L);
    set_option(handle, CURLOPT_FORBID_REUSE, 1L);
  }
  set_tls_options(handle, config_);
}

void GatewayClient::finish_attempt(CURL* handle, CURLcode result) {
  const auto has_handle = [&](const Attempt& attempt) { return attempt.handle.get() == handle; };
  const auto transfer = std::ranges::find_if(transfers_, [&](const Transfer& candidate) {
    return std::ranges::any_of(candidate.attempts, has_handle);
  });
  const auto attempt = std::ranges::find_if(transfer->attempts, has_handle);
  int64_t http_status = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &http_status);
  if (result == CURLE_OK && http_status == 200) {
    preferred_endpoint_ = attempt->endpoint;
    transfer->request.on_response(std::move(attempt->response));
    transfers_.erase(transfer);
    return;
  }
  transfer->failures[config_.endpoints[attempt->endpoint]] =
      result == CURLE_OK
          ? absl::StrCat("HTTP status ", http_status, ": ",
                         absl::CHexEscape(attempt->response.substr(0, kMaxQuotedResponseBytes)))
          : absl::StrCat(curl_easy_strerror(result), " (", attempt->error_text.data(), ")");
  if (preferred_endpoint_ == attempt->endpoint) {
    preferred_endpoint_ = (attempt->endpoint + 1) % config_.endpoints.size();
  }
  const bool can_repeat = transfer->request.is_idempotent || !attempt->is_sent;
  transfer->attempts.erase(attempt);
  if (can_repeat && transfer->attempt_count < config_.endpoints.size()) return start_attempt(*transfer);
  if (!transfer->attempts.empty()) return;
  transfer->request.on_response(absl::UnavailableError(
      "etcd request failed: " + absl::StrJoin(transfer->failures, "; ", absl::PairFormatter(": "))));
  transfers_.erase(transfer);
}

}  // namespace batchstore
