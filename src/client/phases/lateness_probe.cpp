#include "client/phases/lateness_probe.h"

#include <fmt/core.h>

namespace batchstore::client {
namespace {

constexpr int kAgePerPeriod = 4;

}  // namespace

LatenessProbe::LatenessProbe(Runtime& runtime)
    : runtime_(runtime), timer_(runtime.create_timer([this] { restart_period(); })) {}

void LatenessProbe::add_user() {
  last_addition_time_ = runtime_.get_time();
  if (user_count_++ == 0 || deadline_ > last_addition_time_ + kPeriod) restart_period();
}

void LatenessProbe::remove_user() {
  if (--user_count_ == 0) restart_period();
}

void LatenessProbe::restart_period() {
  const Duration now = runtime_.get_time();
  late_time_ = get_late_time(now);
  deadline_ = user_count_ == 0 ? Duration::max()
                               : now + std::max(kPeriod, (now - last_addition_time_) / kAgePerPeriod);
  user_count_ == 0 ? timer_->cancel() : timer_->set_deadline(deadline_);
}

Status check_late_time(Duration late_time, Duration call_time) {
  if (2 * late_time <= call_time) return {};
  return {ErrorCode::kTimeout, fmt::format("the client's I/O thread was late for {} ms, because it lacked "
                                           "CPU time or was busy with other work",
                                           late_time / std::chrono::milliseconds(1))};
}

}  // namespace batchstore::client
