#include "cluster/audit/audit_checker.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>
#include <sstream>

namespace batchstore {
namespace {

using ::testing::HasSubstr;

constexpr int64_t kRoundNanoseconds = 10;
constexpr const char* kHeader = "\n# batchstore-audit 1 server=s round_ns=10 token_burst=2\n";

// Replaces each '|' with a header.
absl::StatusOr<AuditReport> check_text(std::string_view text) {
  std::stringstream input;
  for (const char c : text) input << (c == '|' ? kHeader : std::string(1, c));
  return check_audit_log(input);
}

// Tries every window, by the definition.
int64_t compute_max_burst(const std::vector<int64_t>& times) {
  int64_t max_burst = 0;
  for (const int64_t start : times) {
    for (int64_t round_count = 1; (round_count - 1) * kRoundNanoseconds <= times.back() - start;
         ++round_count) {
      const int64_t end = start + round_count * kRoundNanoseconds;
      const int64_t count =
          std::ranges::count_if(times, [&](int64_t time) { return time >= start && time < end; });
      max_burst = std::max(max_burst, count - round_count);
    }
  }
  return max_burst;
}

TEST(AuditChecker, AgreesWithAnExhaustiveSearchOfWindows) {
  int violation_count = 0;
  constexpr int kCaseCount = 1000;
  for (int seed = 0; seed < kCaseCount; ++seed) {
    std::mt19937 random(seed);
    std::vector<int64_t> times;
    std::string text = "|";
    for (int round = 0; round < 30; ++round) {
      times.push_back((times.empty() ? 0 : times.back()) + static_cast<int64_t>(random() % 24));
      text += fmt::format("1 {} {} R 1 0\n", round, times.back());
    }
    const AuditReport report = check_text(text).value();
    ASSERT_EQ(report.max_burst, compute_max_burst(times)) << text;
    ASSERT_EQ(report.over_budget_count != 0, report.max_burst > 2);
    violation_count += report.first_violation.empty() ? 0 : 1;
  }
  EXPECT_GT(violation_count, 0);
  EXPECT_LT(violation_count, kCaseCount);
}

TEST(AuditChecker, FindsARoundThatIsRepeatedAfterARestart) {
  EXPECT_EQ(check_text("|1 5 0 R 1 0\n2 5 10 M 1 0\n").value().repeated_round_count, 0);
  EXPECT_THAT(check_text("|1 5 0 R 1 0\n|1 5 99 M 1 0\n").value().first_violation,
              HasSubstr("line 6: round 5 of term 1 is used twice"));
}

TEST(AuditChecker, WindowsSpanARestartButNotAReboot) {
  const std::string full_burst = "|1 1 50 R 1 0\n1 2 50 R 1 0\n1 3 50 R 1 0\n";
  EXPECT_EQ(check_text(full_burst + "|1 4 51 R 1 0\n").value().over_budget_count, 1);
  EXPECT_EQ(check_text(full_burst + "|1 4 7 R 1 0\n").value().over_budget_count, 0);
}

TEST(AuditChecker, AHigherBudgetStartsWithAnEmptyBucketAtWorst) {
  const std::string slow_burst =
      "# batchstore-audit 1 server=s round_ns=1000 token_burst=2\n1 1 50 R 1 0\n1 2 50 R 1 0\n";
  EXPECT_EQ(check_text(slow_burst + "|2 1 60 R 1 0\n2 2 70 R 1 0\n").value().over_budget_count, 0);
  EXPECT_EQ(check_text(slow_burst + "|2 1 50 R 1 0\n2 2 50 R 1 0\n").value().over_budget_count, 1);
}

TEST(AuditChecker, AcceptsATornLineOnlyAtTheEndOfAProcess) {
  EXPECT_EQ(check_text("|1 1 0 R 1 0\n1 2|1 3 30 R 1 0\n1 4").value().read_count, 2);
  EXPECT_THAT(check_text("|1 2\n1 3 30 R 1 0\n").status().ToString(), HasSubstr("line 3: malformed"));
  EXPECT_THAT(check_text("|1 2\n").status().ToString(), HasSubstr("line 3: malformed"));
}

TEST(AuditChecker, AcceptsTheZerosThatAPowerLossLeaves) {
  const std::string zeros(5000, '\0');
  const auto report = check_text("|1 1 0 R 1 0\n1 2" + zeros + "|" + zeros + "|1 3 30 R 1 0\n" + zeros);
  ASSERT_EQ(report.status(), absl::OkStatus());
  EXPECT_EQ(report->read_count, 2);
}

TEST(AuditChecker, AcceptsAZeroedRangeAtAnyOffset) {
  std::string log;
  for (int round = 0; round < 60; ++round)
    log += fmt::format("{}1 {} {} R 1 0\n", round % 30 == 0 ? kHeader : "", round, round % 30 * 10);
  for (const size_t zero_count : {1, 100, 512}) {
    for (size_t offset = 0; offset + zero_count <= log.size(); ++offset) {
      const auto report = check_text(std::string(log).replace(offset, zero_count, zero_count, '\0') + "|");
      ASSERT_EQ(report.status(), absl::OkStatus()) << zero_count << " zeros at offset " << offset;
      ASSERT_EQ(report->first_violation, "");
    }
  }
}

TEST(AuditChecker, FindsAViolationAfterAZeroedRange) {
  const auto report = check_text("|1 1 0 R 1 0\n1 2" + std::string(512, '\0') + "R 1 0\n1 1 90 R 1 0\n");
  ASSERT_EQ(report.status(), absl::OkStatus());
  EXPECT_EQ(report->repeated_round_count, 1);
}

TEST(AuditChecker, AcceptsATruncatedHeaderBeforeAHeader) {
  const std::string header = kHeader;
  for (size_t length = 0; length < header.size(); ++length)
    EXPECT_EQ(check_text(header.substr(0, length) + "|").status(), absl::OkStatus()) << length;
}

TEST(AuditChecker, RefusesOtherFiles) {
  EXPECT_THAT(check_text("").status().ToString(), HasSubstr("no line starts with"));
  EXPECT_THAT(check_text("# batchstore-audit 2\n").status().ToString(), HasSubstr("version 2 is unknown"));
  EXPECT_THAT(check_text(std::string(1000, 'x')).status().ToString(), HasSubstr("longer than"));
}

}  // namespace
}  // namespace batchstore
