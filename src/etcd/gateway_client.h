// HTTP requests to the members of an etcd cluster, with failover, on a thread of their own.
#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>
#include <curl/curl.h>

#include <list>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "config/cluster_config.h"

namespace batchstore {

struct GatewayRequest {
  std::string path;
  std::string body;  // Empty for a GET request.
  // Any other request moves on to the next endpoint only if none of it was sent.
  bool is_idempotent = false;
  // Receives the body of a 200 response, or else Unavailable. Runs on the client's thread.
  absl::AnyInvocable<void(absl::StatusOr<std::string>)> on_response;
  std::optional<Duration> attempt_timeout;  // By default GatewayClient::kAttemptTimeout.
};

// A request starts at the endpoint that answered last. It fails once every endpoint has failed it and no
// attempt is in progress.
class GatewayClient {
 public:
  static constexpr Duration kAttemptTimeout = std::chrono::seconds(1);
  // During its first kAttemptTimeout, an idempotent request starts a further attempt at this interval, on the
  // next endpoint that has none in progress. A takeover starts with a read, while one endpoint may be silent
  // and the others refuse until their election ends. See journal/failover.md.
  static constexpr Duration kHedgeInterval = std::chrono::milliseconds(50);

  // With `requires_leader`, a member that is cut off from its quorum refuses at once instead of timing out.
  GatewayClient(EtcdConfig config, bool requires_leader);
  // Abandons the requests in progress without running their callbacks.
  ~GatewayClient();

  // Thread-safe. The caller bounds the number of requests in progress.
  void send_request(GatewayRequest request);

 private:
  struct Attempt;
  struct Transfer;

  void run_transfers();
  bool start_submitted_requests();
  Duration start_hedges();
  void start_attempt(Transfer& transfer);
  void configure_attempt(Attempt& attempt, const GatewayRequest& request) const;
  void finish_attempt(CURL* handle, CURLcode result);

  EtcdConfig config_;
  CURLM* multi_handle_ = nullptr;
  curl_slist* headers_ = nullptr;
  std::list<Transfer> transfers_;
  size_t preferred_endpoint_ = 0;

  std::mutex mutex_;  // Guards the next two members.
  std::vector<GatewayRequest> submitted_requests_;
  bool is_stopping_ = false;

  std::thread thread_;
};

}  // namespace batchstore
