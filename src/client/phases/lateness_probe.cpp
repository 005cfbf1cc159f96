#include "client/phases/lateness_probe.h"

namespace batchstore::client {

LatenessProbe::LatenessProbe(Runtime& runtime)
    : runtime_(runtime), timer_(runtime.create_timer([this] { restart_period(); })) {}

void LatenessProbe::add_user() {
  if (user_count_++ == 0) restart_period();
}

void LatenessProbe::remove_user() {
  if (--user_count_ == 0) restart_period();
}

void LatenessProbe::restart_period() {
  const Duration now = runtime_.get_time();
  late_time_ = get_late_time(now);
  deadline_ = user_count_ == 0 ? Duration::max() : now + kPeriod;
  user_count_ == 0 ? timer_->cancel() : timer_->set_deadline(deadline_);
}

}  // namespace batchstore::client
