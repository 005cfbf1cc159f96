// HTTP POST requests to the members of an etcd cluster, with failover, on a thread of their own.
#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>
#include <curl/curl.h>

#include <list>
#include <mutex>
#include <string>
#include <thread>

#include "config/cluster_config.h"

namespace batchstore {

struct GatewayRequest {
  std::string path;
  std::string body;
  // Any other request moves on to the next endpoint only if none of it was sent.
  bool is_idempotent = false;
  // Receives the body of a 200 response, or else Unavailable. Runs on the client's thread.
  absl::AnyInvocable<void(absl::StatusOr<std::string>)> on_response;
};

// Tries each endpoint at most once per request, starting with the one after the last that failed.
class GatewayClient {
 public:
  static constexpr Duration kAttemptTimeout = std::chrono::seconds(1);
  // For the first attempt of an idempotent request with three or more endpoints. A takeover starts with a
  // read, and the preferred endpoint may have failed with the old leader's machine. A quorum always includes
  // one of the other endpoints, which get kAttemptTimeout. See journal/promise-check.md.
  static constexpr Duration kFirstAttemptTimeout = std::chrono::milliseconds(200);

  explicit GatewayClient(EtcdConfig config);
  // Abandons the requests in progress without running their callbacks.
  ~GatewayClient();

  // Thread-safe. The caller bounds the number of requests in progress.
  void send_request(GatewayRequest request);

 private:
  struct Transfer;

  void run_transfers();
  bool start_submitted_requests();
  void start_attempt(Transfer& transfer);
  void finish_attempt(CURL* handle, CURLcode result);

  const EtcdConfig config_;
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
