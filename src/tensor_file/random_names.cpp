#include "tensor_file/random_names.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <span>
#include <string_view>

namespace batchstore {
namespace {

constexpr size_t kMinRandomNameLength = 3;

// The runs of letters and digits in one path.
using PathWords = std::vector<std::string_view>;

PathWords split_into_words(std::string_view path) {
  PathWords words;
  while (!path.empty()) {
    const size_t length = std::ranges::find_if_not(path, absl::ascii_isalnum) - path.begin();
    if (length > 0) words.push_back(path.substr(0, length));
    path.remove_prefix(std::max<size_t>(length, 1));
  }
  return words;
}

bool has_letter_after_digit(std::string_view word) {
  return !std::ranges::is_partitioned(word, absl::ascii_isalpha);
}

// In random words, the letters are at differing offsets. A word such as 001 is from a hexadecimal counter.
bool is_random_word(std::span<const PathWords> paths, size_t index) {
  const std::string_view first_word = paths.front()[index];
  bool has_inner_letter = false;
  bool has_other_form = false;
  for (const PathWords& words : paths) {
    if (index >= words.size()) return false;
    const std::string_view word = words[index];
    if (word.size() != first_word.size() || !std::ranges::all_of(word, absl::ascii_isxdigit) ||
        word.find_first_not_of('0') >= word.size() - 1)
      return false;
    has_inner_letter |= has_letter_after_digit(word);
    has_other_form |= !std::ranges::equal(word, first_word, {}, absl::ascii_isdigit, absl::ascii_isdigit);
  }
  return first_word.size() >= kMinRandomNameLength && has_inner_letter && has_other_form;
}

std::string mask_words(const std::string& path, const PathWords& words, std::span<const size_t> indices) {
  std::string distinct_path = path;
  std::string uniform_path = path;
  for (const size_t index : indices) {
    for (const char& character : words[index]) {
      const size_t offset = &character - path.data();
      if (absl::ascii_isdigit(character)) distinct_path[offset] = static_cast<char>('g' + character - '0');
      uniform_path[offset] = '*';
    }
  }
  const size_t name_offset = path.rfind('/') + 1;
  const std::string uniform_name = uniform_path.substr(name_offset);
  if (std::ranges::none_of(uniform_name, absl::ascii_isdigit)) return distinct_path;
  return distinct_path.substr(0, name_offset) + uniform_name;
}

}  // namespace

std::vector<std::string> mask_random_names(std::vector<std::string> paths) {
  if (paths.empty()) return paths;
  std::vector<PathWords> words(paths.size());
  std::ranges::transform(paths, words.begin(), split_into_words);
  std::vector<size_t> random_indices;
  for (size_t index = 0; index < words.front().size(); ++index)
    if (is_random_word(words, index)) random_indices.push_back(index);
  for (size_t index = 0; index < paths.size(); ++index)
    paths[index] = mask_words(paths[index], words[index], random_indices);
  return paths;
}

}  // namespace batchstore
