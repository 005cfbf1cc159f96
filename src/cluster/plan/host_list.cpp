#include "cluster/plan/host_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>

#include "common/errors.h"
#include "config/config_schema.h"
#include "config/config_validation.h"

namespace batchstore {
namespace {

constexpr uint32_t kMaxServersPerHost = 4096;

enum class Column : uint8_t { kHost, kServers, kRack, kZone, kUntitled, kIgnored };

using Cells = std::vector<std::string>;
using Fields = std::map<Column, std::string>;

Column classify_column(const std::string& title) {
  static const std::map<std::string, Column> columns = {
      {"", Column::kUntitled},       {"host", Column::kHost},           {"hosts", Column::kHost},
      {"hostname", Column::kHost},   {"address", Column::kHost},        {"ip", Column::kHost},
      {"servers", Column::kServers}, {"servercount", Column::kServers}, {"slots", Column::kServers},
      {"rack", Column::kRack},       {"zone", Column::kZone},           {"availabilityzone", Column::kZone},
      {"az", Column::kZone}};
  const auto entry =
      columns.find(absl::StrReplaceAll(absl::AsciiStrToLower(title), {{" ", ""}, {"_", ""}, {"-", ""}}));
  return entry == columns.end() ? Column::kIgnored : entry->second;
}

// A comment begins at a '#' that is outside double quotes, and is first in the line or follows whitespace.
// Skips those before `first_index`.
absl::string_view strip_comment(absl::string_view line, size_t first_index = 0) {
  bool is_quoted = false;
  for (size_t index = 0; index < line.size(); ++index) {
    if (line[index] == '"') is_quoted = !is_quoted;
    if (line[index] == '#' && index >= first_index && !is_quoted &&
        (index == 0 || absl::ascii_isspace(line[index - 1])))
      return line.substr(0, index);
  }
  return line;
}

// Returns whether the '#' at `index` has the form of "Rack #1", unlike that of "r1 #107" or "r1 # note".
bool is_number_sign(absl::string_view line, size_t index) {
  const absl::string_view prefix = absl::StripTrailingAsciiWhitespace(line.substr(0, index));
  return index + 1 < line.size() && absl::ascii_isdigit(line[index + 1]) &&
         (prefix.empty() || !absl::ascii_isdigit(prefix.back()));
}

// Splits outside double quotes, and drops trailing empty cells.
Cells split_cells(absl::string_view line, std::string_view delimiters) {
  Cells cells(1);
  bool is_quoted = false;
  for (const char c : line) {
    if (c == '"') {
      is_quoted = !is_quoted;
    } else if (!is_quoted && delimiters.find(c) != std::string_view::npos) {
      cells.emplace_back();
    } else {
      cells.back() += c;
    }
  }
  for (std::string& cell : cells) absl::RemoveExtraAsciiWhitespace(&cell);
  while (!cells.empty() && cells.back().empty()) cells.pop_back();
  return cells;
}

// Returns the first kind of delimiter that the line has before its comment, or an empty string for
// whitespace. Only tabs under a header delimit empty cells.
std::string_view find_delimiter(absl::string_view line, bool may_have_header) {
  line = strip_comment(line);
  for (const std::string_view delimiter : {",", ";", "|", "\t"}) {
    if (delimiter == "\t" && !may_have_header) break;
    if (split_cells(line, delimiter) != split_cells(line, "")) return delimiter;
  }
  return "";
}

// Drops the comment.
Cells split_line(absl::string_view line, bool may_have_header) {
  line = strip_comment(line);
  if (const std::string_view delimiter = find_delimiter(line, may_have_header); !delimiter.empty())
    return split_cells(line, delimiter);
  Cells cells = split_cells(line, " \t");
  std::erase(cells, "");
  return cells;
}

bool is_header(const Cells& cells) {
  const auto count_columns = [&](Column column) {
    return std::ranges::count(cells, column, classify_column);
  };
  return count_columns(Column::kHost) > 0 &&
         (cells.size() == 1 ||
          count_columns(Column::kServers) + count_columns(Column::kRack) + count_columns(Column::kZone) > 0);
}

// Without a header, the cells are host, servers, rack and zone in this order, or key=value pairs.
absl::StatusOr<Fields> assign_fields(const Cells& cells, const std::vector<Column>& header) {
  const std::vector<Column> columns =
      header.empty() ? std::vector{Column::kHost, Column::kServers, Column::kRack, Column::kZone} : header;
  Fields fields;
  for (size_t index = 0; index < cells.size(); ++index) {
    Column column = index < columns.size() ? columns[index] : Column::kUntitled;
    std::string value = cells[index];
    if (const size_t separator = value.find('='); header.empty() && separator != std::string::npos) {
      column = classify_column(value.substr(0, separator));
      if (column == Column::kIgnored)
        return make_invalid_argument("unknown key in '{}'; expected servers=, rack= or zone=", value);
      value.erase(0, separator + 1);
    }
    if (value.empty() || column == Column::kIgnored) continue;
    if (column == Column::kUntitled && fields.empty()) continue;  // A row index.
    if (column == Column::kUntitled || !fields.emplace(column, value).second) {
      return make_invalid_argument("unexpected value '{}'; expected HOST [SERVERS [RACK [ZONE]]]", value);
    }
  }
  return fields;
}

class HostListParser {
 public:
  // CSV has no comments, so a '#' in a delimited row may belong to a cell, as in "Rack #1".
  absl::StatusOr<Cells> split_row(absl::string_view line, bool has_header) const {
    absl::string_view content = strip_comment(line);
    if (std::ranges::count(content, '"') % 2 != 0)
      return make_invalid_argument("a double quote is not closed");
    Cells cells = split_line(line, has_header);
    if (content == line || is_header(cells)) return cells;
    const bool has_number = is_number_sign(line, content.size());
    const bool starts_with_cell =
        cells.empty() && has_number && !header_.empty() && header_.front() != Column::kHost;
    const std::string_view delimiter =
        find_delimiter(starts_with_cell ? line.substr(content.size() + 1) : line, has_header);
    bool is_ambiguous = delimiter.empty() && !cells.empty() && has_number;
    // Each iteration reads one more '#' as data.
    for (absl::string_view longer = content; !delimiter.empty() && longer != line && !is_ambiguous;) {
      const bool is_data = longer == content && !cells.empty() && is_number_sign(line, longer.size());
      longer = strip_comment(line, longer.size() + 1);
      const Cells longer_cells = split_cells(longer, delimiter);
      const absl::StatusOr<Fields> fields = assign_fields(longer_cells, header_);
      const bool fills_column = cells.size() < std::min(longer_cells.size(), header_.size());
      if (!has_valid_server_count(fields) && !fills_column) continue;
      if (is_data) {
        content = longer;
        cells = longer_cells;
      }
      is_ambiguous = fields != assign_fields(cells, header_) || std::ranges::count(content, '"') % 2 != 0;
    }
    if (!is_ambiguous) return cells;
    return make_invalid_argument(
        "'{}' may be a comment or part of the row; put a cell with '#' in double quotes, and a comment on "
        "its own line after '# '",
        std::string(line.substr(strip_comment(line).size())));
  }

  absl::Status parse_row(const Cells& cells, size_t line_number) {
    if (cells.empty()) return absl::OkStatus();
    if (is_header(cells)) return parse_header(cells);
    BATCHSTORE_ASSIGN_OR_RETURN(Fields fields, assign_fields(cells, header_));
    // Case is ignored, so that one failure domain is never counted as two.
    Host host{.name = normalize_host(fields[Column::kHost]),
              .rack = absl::AsciiStrToLower(fields[Column::kRack]),
              .zone = absl::AsciiStrToLower(fields[Column::kZone])};
    if (!is_valid_host(host.name) || host.name == "total") {
      return make_invalid_argument("'{}' is not a host name or IP address", fields[Column::kHost]);
    }
    if (const auto [entry, is_new] = line_numbers_.emplace(host.name, line_number); !is_new) {
      return make_invalid_argument("host {} is also on line {}", host.name, entry->second);
    }
    for (const auto& [domain, title] : {std::pair(&Host::rack, "rack"), std::pair(&Host::zone, "zone")}) {
      if (list_.hosts.empty() || (host.*domain).empty() == (list_.hosts.front().*domain).empty()) continue;
      return make_invalid_argument("only one of {0} and {1} has a {2}; give a {2} for all hosts or for none",
                                   host.name, list_.hosts.front().name, title);
    }
    if (fields.contains(Column::kServers)) {
      BATCHSTORE_ASSIGN_OR_RETURN(host.server_count, parse_server_count(fields[Column::kServers]));
    } else {
      indices_without_count_.push_back(list_.hosts.size());
    }
    list_.hosts.push_back(std::move(host));
    return absl::OkStatus();
  }

  absl::StatusOr<HostList> finish_list(std::optional<uint32_t> default_server_count) {
    if (list_.hosts.empty()) return make_invalid_argument("the list has no hosts");
    for (const size_t index : indices_without_count_) {
      Host& host = list_.hosts[index];
      if (!default_server_count && indices_without_count_.size() != list_.hosts.size()) {
        return make_invalid_argument(
            "line {}: host {} has no server count; add one, or pass --servers-per-host",
            line_numbers_[host.name], host.name);
      }
      host.server_count = default_server_count.value_or(1);
    }
    if (list_.hosts.size() > kMaxServerCount || count_servers(list_.hosts) > kMaxServerCount) {
      return make_invalid_argument("the list has more than {} hosts or servers", kMaxServerCount);
    }
    return std::move(list_);
  }

  void add_warning(std::string warning) { list_.warnings.push_back(std::move(warning)); }

 private:
  static absl::StatusOr<uint32_t> parse_server_count(const std::string& text) {
    double count = 0;
    if (absl::SimpleAtod(text, &count) && count >= 0 && count <= kMaxServersPerHost &&
        count == std::floor(count)) {
      return static_cast<uint32_t>(count);
    }
    return make_invalid_argument(
        "server count '{}' is not an integer from 0 to {}; expected HOST [SERVERS [RACK [ZONE]]]", text,
        kMaxServersPerHost);
  }

  static bool has_valid_server_count(const absl::StatusOr<Fields>& fields) {
    return fields.ok() &&
           (!fields->contains(Column::kServers) || parse_server_count(fields->at(Column::kServers)).ok());
  }

  absl::Status parse_header(const Cells& titles) {
    header_.clear();
    for (const std::string& title : titles) {
      const Column column = classify_column(title);
      if (column < Column::kUntitled && std::ranges::count(header_, column) != 0) {
        return make_invalid_argument("column '{}' has the same meaning as an earlier one; remove one of them",
                                     title);
      }
      if (column == Column::kIgnored)
        add_warning(fmt::format("ignoring column '{}'; expected host, servers, rack or zone", title));
      header_.push_back(column);
    }
    return absl::OkStatus();
  }

  HostList list_;
  std::vector<Column> header_;
  std::map<std::string, size_t> line_numbers_;
  std::vector<size_t> indices_without_count_;
};

}  // namespace

absl::StatusOr<HostList> parse_host_list(std::string_view text,
                                         std::optional<uint32_t> default_server_count) {
  if (text.find('\0') != std::string_view::npos)
    return make_invalid_argument("the file is not UTF-8 text; save it as UTF-8");
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  const std::vector<std::string> lines =
      absl::StrSplit(absl::StrReplaceAll(std::string(text), {{"\r\n", "\n"}}), absl::ByAnyChar("\r\n"));
  const auto header =
      std::ranges::find_if(lines, [](const std::string& line) { return is_header(split_line(line, true)); });
  HostListParser parser;
  for (auto line = lines.begin(); line != lines.end(); ++line) {
    const auto line_number = static_cast<size_t>(line - lines.begin() + 1);
    if (header != lines.end() && line < header) {
      if (!split_line(*line, true).empty())
        parser.add_warning(fmt::format("ignoring line {}, which is above the header", line_number));
      continue;
    }
    const absl::StatusOr<Cells> cells = parser.split_row(*line, header != lines.end());
    BATCHSTORE_RETURN_IF_ERROR(
        add_error_context(fmt::format("line {}", line_number),
                          cells.ok() ? parser.parse_row(*cells, line_number) : cells.status()));
  }
  return parser.finish_list(default_server_count);
}

std::string normalize_host(std::string host) {
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  in6_addr address{};
  if (inet_pton(AF_INET6, (has_brackets ? host.substr(1, host.size() - 2) : host).c_str(), &address) != 1) {
    absl::AsciiStrToLower(&host);
    return host;
  }
  std::array<char, INET6_ADDRSTRLEN> text{};
  return IN6_IS_ADDR_V4MAPPED(&address) ? inet_ntop(AF_INET, &address.s6_addr[12], text.data(), text.size())
                                        : inet_ntop(AF_INET6, &address, text.data(), text.size());
}

uint32_t count_servers(const std::vector<Host>& hosts) {
  uint32_t server_count = 0;
  for (const Host& host : hosts) server_count += host.server_count;
  return server_count;
}

}  // namespace batchstore
