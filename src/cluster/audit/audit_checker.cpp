#include "cluster/audit/audit_checker.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <array>
#include <cstring>
#include <optional>
#include <utility>

#include "cluster/audit/audit_log.h"
#include "common/errors.h"

namespace batchstore {
namespace {

constexpr size_t kMaxLineBytes = 256;

using Fields = std::vector<absl::string_view>;

bool parse_setting(absl::string_view field, absl::string_view prefix, uint32_t& value) {
  return absl::ConsumePrefix(&field, prefix) && absl::SimpleAtoi(field, &value);
}

class AuditChecker {
 public:
  absl::Status check_line(absl::string_view line, bool has_zeros) {
    ++line_number_;
    if (has_zeros) {
      // The zeroed range may have contained a header.
      has_zeroed_range_ = is_after_header_ = true;
      torn_line_error_ = absl::OkStatus();
    } else if (absl::ConsumePrefix(&line, kAuditHeaderPrefix)) {
      return read_header(line);
    } else if (!torn_line_error_.ok() || line.empty()) {
      return torn_line_error_;
    } else if (!has_header_ && !has_zeroed_range_) {
      torn_line_error_ = make_invalid_argument("line {}: expected '{}'", line_number_, kAuditHeaderPrefix);
    } else if (const std::optional<AuditEntry> entry = parse_audit_entry(line)) {
      check_entry(*entry);
    } else {
      torn_line_error_ = make_invalid_argument("line {}: malformed entry", line_number_);
    }
    return absl::OkStatus();
  }

  absl::StatusOr<AuditReport> finish_check() const {
    BATCHSTORE_RETURN_IF_ERROR(torn_line_error_);
    if (!has_header_) return make_invalid_argument("no line starts with '{}'", kAuditHeaderPrefix);
    return report_;
  }

  uint64_t get_line_number() const { return line_number_; }

 private:
  absl::Status read_header(absl::string_view line) {
    const Fields fields = absl::StrSplit(line, ' ');
    if (!line.empty() && fields[0] != std::to_string(kAuditFormatVersion)) {
      return make_invalid_argument("line {}: format version {} is unknown; this release reads version {}",
                                   line_number_, std::string(fields[0]), kAuditFormatVersion);
    }
    const uint32_t previous_round_nanoseconds = round_nanoseconds_;
    if (fields.size() != 4 || !parse_setting(fields[2], "round_ns=", round_nanoseconds_) ||
        !parse_setting(fields[3], "token_burst=", token_burst_)) {
      torn_line_error_ = make_invalid_argument("line {}: malformed header", line_number_);
      return absl::OkStatus();
    }
    // The symbols of a lower budget leave the bucket of the new one empty at worst.
    if (round_nanoseconds_ < previous_round_nanoseconds)
      debt_ = std::min(debt_, int64_t{round_nanoseconds_} * (int64_t{token_burst_} - 1));
    has_header_ = true;
    is_after_header_ = true;
    torn_line_error_ = absl::OkStatus();
    return absl::OkStatus();
  }

  void check_entry(const AuditEntry& entry) {
    ++(entry.is_maintenance ? report_.maintenance_count : report_.read_count);
    if (round_nanoseconds_ == 0) {
      ++report_.unbudgeted_count;
      return;
    }
    uint64_t& word = used_rounds_[{entry.term, entry.round / 64}];
    const uint64_t bit = uint64_t{1} << (entry.round % 64);
    if ((word & bit) != 0) {
      record_violation(report_.repeated_round_count,
                       fmt::format("round {} of term {} is used twice", entry.round, entry.term));
    }
    word |= bit;
    check_windows(entry.time.count());
  }

  // Let the debt be the maximum, over earlier entries i, of (entries since i) * round - (time since i). The
  // shortest window from i to here has floor(time / round) + 1 rounds, so the worst window that ends here
  // exceeds its rounds by ceil(debt / round) entries. One number therefore covers every w.
  void check_windows(int64_t time) {
    const bool has_rebooted = std::exchange(is_after_header_, false) && time < previous_time_;
    const bool is_first = previous_time_ < 0 || has_rebooted;
    const int64_t elapsed = is_first ? 0 : std::max<int64_t>(0, time - previous_time_);
    debt_ = is_first ? 0 : std::max<int64_t>(0, debt_ + round_nanoseconds_ - elapsed);
    previous_time_ = time;
    const auto burst = static_cast<uint64_t>((debt_ + round_nanoseconds_ - 1) / round_nanoseconds_);
    report_.max_burst = std::max(report_.max_burst, burst);
    if (burst <= token_burst_) return;
    record_violation(
        report_.over_budget_count,
        fmt::format("a time window carries {} more symbols than it has rounds, but token_burst is {}", burst,
                    token_burst_));
  }

  void record_violation(uint64_t& counter, const std::string& description) {
    ++counter;
    if (report_.first_violation.empty())
      report_.first_violation = fmt::format("line {}: {}", line_number_, description);
  }

  AuditReport report_;
  absl::flat_hash_map<std::pair<Epoch, Round>, uint64_t> used_rounds_;  // One bit per round.
  uint64_t line_number_ = 0;
  absl::Status torn_line_error_;  // Of a malformed line, which is acceptable only right before a header.
  uint32_t round_nanoseconds_ = 0;
  uint32_t token_burst_ = 0;
  int64_t previous_time_ = -1;
  int64_t debt_ = 0;
  bool has_header_ = false;
  bool has_zeroed_range_ = false;
  bool is_after_header_ = false;
};

}  // namespace

std::optional<AuditEntry> parse_audit_entry(absl::string_view line) {
  const Fields fields = absl::StrSplit(line, ' ');
  AuditEntry entry;
  int64_t time = 0;
  if (fields.size() != 6 || !absl::SimpleAtoi(fields[0], &entry.term) ||
      !absl::SimpleAtoi(fields[1], &entry.round) || !absl::SimpleAtoi(fields[2], &time) || time < 0 ||
      (fields[3] != "R" && fields[3] != "M") || !absl::SimpleAtoi(fields[4], &entry.table) ||
      !absl::SimpleAtoi(fields[5], &entry.stripe)) {
    return std::nullopt;
  }
  entry.time = Duration(time);
  entry.is_maintenance = fields[3] == "M";
  return entry;
}

void AuditReport::add_report(const AuditReport& other) {
  read_count += other.read_count;
  maintenance_count += other.maintenance_count;
  unbudgeted_count += other.unbudgeted_count;
  repeated_round_count += other.repeated_round_count;
  over_budget_count += other.over_budget_count;
  max_burst = std::max(max_burst, other.max_burst);
  if (first_violation.empty()) first_violation = other.first_violation;
}

absl::StatusOr<AuditReport> check_audit_log(std::istream& input) {
  AuditChecker checker;
  std::array<char, kMaxLineBytes> line{};
  bool has_zeros = false;  // A power loss can replace any unsynced range of the file by zeros.
  const auto read_line = [&] {
    const bool is_complete = input.getline(line.data(), line.size()).good();
    has_zeros = std::cmp_less(std::strlen(line.data()), input.gcount() - (is_complete ? 1 : 0));
    if (is_complete || input.eof() || input.bad() || !has_zeros) return is_complete;
    input.clear();
    return input.ignore(std::numeric_limits<std::streamsize>::max(), '\n').good();
  };
  // A last line without a newline is still being written, or was torn.
  while (read_line()) {
    BATCHSTORE_RETURN_IF_ERROR(checker.check_line(line.data(), has_zeros));
  }
  if (!input.eof()) {
    return make_invalid_argument("line {}: unreadable, or longer than {} bytes",
                                 checker.get_line_number() + 1, kMaxLineBytes);
  }
  return checker.finish_check();
}

}  // namespace batchstore
