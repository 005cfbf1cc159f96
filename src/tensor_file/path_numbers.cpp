#include "tensor_file/path_numbers.h"

#include <algorithm>
#include <charconv>

namespace batchstore {

std::vector<PathNumber> list_path_numbers(std::string_view path) {
  constexpr std::string_view kDigits = "0123456789";
  std::vector<PathNumber> numbers;
  for (size_t begin = path.find_first_of(kDigits); begin != std::string_view::npos;) {
    const size_t end = std::min(path.find_first_not_of(kDigits, begin), path.size());
    int64_t value = INT64_MAX;  // Unchanged by an overflow.
    std::from_chars(path.data() + begin, path.data() + end, value);
    numbers.push_back({path.substr(0, begin), path.substr(begin, end - begin), path.substr(end),
                       static_cast<uint64_t>(value)});
    begin = path.find_first_of(kDigits, end);
  }
  return numbers;
}

}  // namespace batchstore
