#include <gmock/gmock.h>

#include "client/phases/phase_names.h"
#include "client/phases/phase_timer.h"
#include "unit/client/scripted_cluster.h"

namespace batchstore::client {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

void expect_phases(const LookupPhases& actual, const LookupPhases& expected, Duration tolerance = 2ms) {
  for (const PhaseField& field : kPhaseFields) {
    EXPECT_LE(std::chrono::abs(actual.*field.member - expected.*field.member), tolerance)
        << field.name << " differs: " << describe_phases(actual);
  }
}

class LookupPhasesTest : public ScriptedCluster {
 protected:
  PendingCall& start_timed_lookup(std::vector<int64_t> ids, Duration timeout = 10s, Duration late_time = {}) {
    PendingCall& call = calls_.emplace_back(PendingCall{.ids = std::move(ids)});
    const Duration call_time = get_time() - late_time;
    const TableRows lookup{&table_, call.ids, call.rows};
    core_->get_rows({&lookup, 1}, {.timing = {&phases_, late_time, late_time}}, call_time + timeout,
                    [this, &call, call_time](Status status) {
                      call.result = std::move(status);
                      EXPECT_LT(std::chrono::abs(get_time() - call_time - sum_phases(phases_)), 10us);
                    });
    run_for(500us);
    return call;
  }

  void pause_client(Duration duration) {
    process_.get_runtime().pause();
    world_.events.run_for(duration);
    process_.get_runtime().resume();
    run_for(100us);
  }

  // The first reads set the hedge delay, so that the reads of a test are not repeated within `latency`.
  void start_warm_client(Duration latency = 50ms, const ClientOptions& options = {.cache_bytes = 0}) {
    start_client(options);
    start_lookup({kRow + 100});
    const auto plan = take_message<PlanRequest>();
    run_for(latency);
    answer_reads(answer_plan(plan));
    run_for(1ms);
  }

  LookupPhases phases_;
};

TEST_F(LookupPhasesTest, PartitionTheTimeOfALookup) {
  start_warm_client();
  const PendingCall& call = start_timed_lookup({kRow}, 10s, /*late_time=*/7ms);
  const auto request = take_message<PlanRequest>();
  run_for(20ms);
  PlanReply plan = make_plan(request.message);
  plan.is_unconfirmed = true;
  network_.deliver_message(request.connection, plan);
  const auto reads = network_.take_messages<ReadRequest>();
  run_for(10ms);
  answer_reads(reads);
  run_for(30ms);
  network_.deliver_message(request.connection, PlanBatch{.confirmed_id = request.message.request_id});
  run_for(100us);
  ASSERT_TRUE(call.result && call.result->ok());
  expect_phases(phases_, {.client_queue = 7ms, .plan = 20ms, .confirmation = 30ms, .read = 10ms});
}

TEST_F(LookupPhasesTest, DelayAfterBusyIsPlan) {
  start_client({.cache_bytes = 0}, /*read_budget=*/500);
  const PendingCall& call = start_timed_lookup({kRow});
  refuse_plan(take_message<PlanRequest>(), ReplyCode::kBusy, /*retry_after_rounds=*/20);
  serve_until_complete(call);
  expect_phases(phases_, {.plan = 20 * config_.get_round_duration()}, 4ms);
}

TEST_F(LookupPhasesTest, WaitForALeaderIsPlan) {
  start_client();
  silent_hosts_ = {"coordinator0", "coordinator1"};
  network_.disconnect_host(leader_);
  const PendingCall& call = start_timed_lookup({kRow}, 100ms);
  run_for(100ms);
  expect_failure(call, ErrorCode::kUnavailable, "the longest phase was plan");
  expect_phases(phases_, {.plan = 100ms});
}

TEST_F(LookupPhasesTest, WaitForTheReadOfAnotherLookupIsRead) {
  start_warm_client(50ms, {});
  start_lookup({kRow});
  const auto reads = answer_plan(take_message<PlanRequest>());
  const PendingCall& call = start_timed_lookup({kRow});
  EXPECT_TRUE(answer_plan(take_message<PlanRequest>()).empty());
  run_for(8ms);
  answer_reads(reads);
  run_for(1ms);
  ASSERT_TRUE(call.result && call.result->ok());
  expect_phases(phases_, {.read = 8ms});
}

TEST_F(LookupPhasesTest, TimeoutNamesUnansweredReads) {
  start_warm_client(1s);
  const PendingCall& call = start_timed_lookup({kRow}, 100ms);
  answer_plan(take_message<PlanRequest>());
  for (int step = 0; step < 100; ++step) {
    run_for(1ms);
    for (const auto& request : network_.take_messages<PlanRequest>()) answer_plan(request);
  }
  expect_failure(call, ErrorCode::kTimeout, "the longest phase was read");
}

TEST_F(LookupPhasesTest, StallOfTheClientThreadIsClientQueue) {
  start_warm_client();
  const PendingCall& call = start_timed_lookup({kRow});
  pause_client(200ms);
  serve_until_complete(call);
  expect_phases(phases_, {.client_queue = 200ms}, LatenessProbe::kPeriod + 2ms);
}

TEST_F(LookupPhasesTest, TimeoutOfAStalledClientBlamesNoGroup) {
  start_client({.cache_bytes = 0}, /*read_budget=*/500);
  start_lookup(make_id_range(64));
  start_lookup(make_id_range(64));
  const PendingCall& held = start_timed_lookup({kRow}, 100ms);
  pause_client(200ms);
  expect_failure(held, ErrorCode::kTimeout, "the longest phase was client_queue");
  EXPECT_THAT(held.result->message, HasSubstr("the client's I/O thread was late"));
  EXPECT_THAT(held.result->message, Not(HasSubstr("group 0")));
}

TEST_F(LookupPhasesTest, HeldLookupClaimsNoBusyReply) {
  start_client({.cache_bytes = 0}, /*read_budget=*/500);
  start_lookup(make_id_range(64));
  start_lookup(make_id_range(64));
  const PendingCall& held = start_timed_lookup({kRow}, 100ms);
  run_for(100ms);
  expect_failure(held, ErrorCode::kBusy, "the longest phase was client_queue");
  EXPECT_THAT(held.result->message, HasSubstr("earlier lookups"));
  EXPECT_THAT(held.result->message, Not(HasSubstr("BUSY")));
}

// Its clock moves only when the test moves it, and its timers never fire.
class ManualRuntime final : public Runtime {
 public:
  Duration get_time() override {
    ++clock_read_count;
    return time;
  }
  std::unique_ptr<Timer> create_timer(Callback /*callback*/) override {
    return std::make_unique<IdleTimer>();
  }
  uint64_t generate_random() override { return 0; }

  Duration time{};
  size_t clock_read_count = 0;

 private:
  struct IdleTimer final : Timer {
    void set_deadline(Duration /*deadline*/) override {}
    void cancel() override {}
    bool is_set() const override { return false; }
  };
};

class PhaseTimerTest : public ::testing::Test {
 protected:
  ManualRuntime runtime_;
  LatenessProbe probe_{runtime_};
  PhaseTimer timer_{runtime_, probe_};
};

TEST_F(PhaseTimerTest, OverlappingWaitsCountOnce) {
  Wait first = Wait::kNone;
  Wait second = Wait::kNone;
  const auto wait_for = [&](Wait first_wait, Wait second_wait, Duration duration) {
    timer_.set_wait(first, first_wait);
    timer_.set_wait(second, second_wait);
    runtime_.time += duration;
  };
  wait_for(Wait::kPlan, Wait::kPlan, 1us);
  wait_for(Wait::kRead, Wait::kPlan, 2us);
  wait_for(Wait::kConfirmation, Wait::kPlan, 4us);
  wait_for(Wait::kConfirmation, Wait::kRead, 8us);
  wait_for(Wait::kConfirmation, Wait::kNone, 16us);
  wait_for(Wait::kNone, Wait::kNone, 32us);
  expect_phases(timer_.stop(), {.client_queue = 32us, .plan = 5us, .confirmation = 16us, .read = 10us}, {});
}

TEST_F(PhaseTimerTest, EstimatesDecodingFromFewClockReads) {
  Wait wait = Wait::kNone;
  timer_.set_wait(wait, Wait::kRead);
  for (int reply = 0; reply < 1000; ++reply) {
    runtime_.time += 3us;
    const PhaseTimer::DecodeScope scope(timer_, 1);
    runtime_.time += 1us;
  }
  expect_phases(timer_.stop(), {.read = 3ms, .decode = 1ms}, {});
  EXPECT_LT(runtime_.clock_read_count, 80);
}

TEST_F(PhaseTimerTest, PreemptionInsideASampleIsNotDecoding) {
  Wait wait = Wait::kNone;
  timer_.set_wait(wait, Wait::kRead);
  for (int reply = 0; reply < 100; ++reply) {
    const PhaseTimer::DecodeScope scope(timer_, 1);
    runtime_.time += reply == 32 ? 100ms : 1us;
  }
  EXPECT_EQ(timer_.stop().decode, 100us);
}

}  // namespace
}  // namespace batchstore::client
