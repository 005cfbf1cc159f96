#include "client/call.h"

#include <utility>

#include "io/backoff.h"

namespace batchstore::client {

void Call::finish(Status result) {
  defer_finish(std::move(result));
  stop_once();
}

void Call::run_start() {
  try {
    if (!is_finished()) start();
  } catch (const std::bad_alloc&) {  // The start allocates in proportion to the call's ids.
    abort({ErrorCode::kUnavailable, "the process is out of memory; pass fewer ids per call"});
  }
}

void Call::defer_start() {
  if (!start_timer_) start_timer_ = registry_->runtime_.create_timer([this] { run_start(); });
  start_timer_->set_deadline(Duration{});
}

void Call::stop_once() {
  if (!std::exchange(is_stopped_, true)) stop();
}

void Call::defer_finish(Status result) {
  if (is_finished()) return;
  result_ = registry_->prepend_refusal(start_time_, std::move(result));
  if (deadline_timer_) deadline_timer_->cancel();
  registry_->finished_calls_.push_back(this);
  if (!registry_->retire_timer_->is_set()) registry_->retire_timer_->set_deadline(Duration{});
}

CallRegistry::CallRegistry(Runtime& runtime)
    : runtime_(runtime), retire_timer_(runtime.create_timer([this] { retire_finished_calls(); })) {}

CallId CallRegistry::start_call(std::unique_ptr<Call> call, Duration deadline, Status precondition,
                                TableCreationIds table_creation_ids,
                                absl::AnyInvocable<Status()> check_readiness) {
  Call& started = *call;
  started.registry_ = this;
  started.id_ = next_id_++;
  started.table_creation_ids_ = std::move(table_creation_ids);
  started.start_time_ = runtime_.get_time();
  started.deadline_ = deadline;
  started.check_readiness_ = std::move(check_readiness);
  calls_.emplace_hint(calls_.end(), started.id_, std::move(call));
  if (deadline != kNoDeadline) {
    started.deadline_timer_ = runtime_.create_timer([&started] {
      started.abort(started.check_readiness_ ? started.check_readiness_() : started.describe_timeout());
    });
    started.deadline_timer_->set_deadline(deadline);
  }
  precondition.ok() ? start_if_ready(started) : started.finish(std::move(precondition));
  return started.id_;
}

void CallRegistry::start_if_ready(Call& call) {
  if (call.check_readiness_ && !call.check_readiness_().ok()) return;
  call.check_readiness_ = nullptr;
  call.run_start();
}

void CallRegistry::cancel_call(CallId id) {
  const auto entry = calls_.find(id);
  if (entry == calls_.end()) return;
  Call& call = *entry->second;
  call.abort({ErrorCode::kCancelled, "the call was cancelled"});
  run_callback(call);
}

std::vector<Call*> CallRegistry::list_calls() const {
  std::vector<Call*> calls;
  for (const auto& [id, call] : calls_) calls.push_back(call.get());
  return calls;
}

void CallRegistry::abort_all_calls(const Status& cause) {
  for (Call* call : list_calls()) call->abort(cause);
}

void CallRegistry::abort_table_calls(uint64_t table_creation_id, const Status& cause) {
  for (Call* call : list_calls()) {
    if (std::ranges::count(call->table_creation_ids_, table_creation_id) != 0) call->abort(cause);
  }
}

void CallRegistry::refuse_table_calls(uint64_t table_creation_id, const Status& cause) {
  for (Call* call : list_calls()) {
    if (std::ranges::count(call->table_creation_ids_, table_creation_id) != 0 &&
        call->get_abort_status(cause).code != ErrorCode::kOutcomeUnknown)
      call->abort(cause);
  }
}

void CallRegistry::notify_group_change() {
  for (Call* call : list_calls()) {
    if (!call->is_finished()) call->check_readiness_ ? start_if_ready(*call) : call->on_group_change();
  }
}

void CallRegistry::record_refusal(std::string cause) {
  last_refusal_ = std::move(cause);
  last_refusal_time_ = runtime_.get_time();
}

Status CallRegistry::prepend_refusal(Duration start_time, Status result) const {
  const bool lacks_replies = result.code == ErrorCode::kUnavailable || result.code == ErrorCode::kTimeout ||
                             result.code == ErrorCode::kOutcomeUnknown;
  if (lacks_replies && last_refusal_time_ + kRetryBackoff.max_delay >= start_time) {
    result.message = "cannot use " + last_refusal_ + "; as a result: " + result.message;
  }
  return result;
}

Call* CallRegistry::find_call(CallId id) {
  const auto entry = calls_.find(id);
  return entry == calls_.end() || entry->second->is_finished() ? nullptr : entry->second.get();
}

void CallRegistry::run_callback(Call& call) {
  call.stop_once();
  if (call.on_complete_) std::exchange(call.on_complete_, nullptr)(*call.result_);
}

void CallRegistry::retire_finished_calls() {
  for (size_t count = finished_calls_.size(); count != 0; --count) {
    Call* const call = finished_calls_.front();
    finished_calls_.pop_front();
    run_callback(*call);
    calls_.erase(call->id_);
  }
}

}  // namespace batchstore::client
