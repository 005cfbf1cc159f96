#include "cluster/polling.h"

#include <fmt/core.h>

#include <atomic>
#include <csignal>
#include <thread>

namespace batchstore {
namespace {

constexpr Duration kMinPollInterval = std::chrono::milliseconds(10);
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(250);

std::atomic<bool> has_received_signal = false;

}  // namespace

void cancel_waits_on_signal() {
  for (const int number : {SIGINT, SIGTERM}) std::signal(number, [](int) { has_received_signal = true; });
}

bool is_wait_cancelled() { return has_received_signal; }

absl::Status wait_until(Duration timeout, absl::FunctionRef<absl::Status()> check) {
  const auto start_time = std::chrono::steady_clock::now();
  while (!is_wait_cancelled()) {
    absl::Status status = check();
    if (!absl::IsUnavailable(status)) return status;
    const Duration elapsed = std::chrono::steady_clock::now() - start_time;
    if (elapsed >= timeout) {
      return absl::DeadlineExceededError(fmt::format(
          "timeout after {} s: {}", timeout / std::chrono::seconds(1), std::string(status.message())));
    }
    std::this_thread::sleep_for(std::clamp(elapsed / 10, kMinPollInterval, kMaxPollInterval));
  }
  return absl::CancelledError("interrupted by a signal");
}

}  // namespace batchstore
