#include "tensor_file/random_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <numeric>
#include <optional>
#include <span>
#include <string_view>

namespace batchstore {
namespace {

constexpr size_t kMinRandomNameLength = 3;
constexpr size_t kMinLabelLength = 2;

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
    if (word.size() != first_word.size() || word.find_first_not_of('0') >= word.size() - 1) return false;
    has_inner_letter |= has_letter_after_digit(word);
    has_other_form |= !std::ranges::equal(word, first_word, {}, absl::ascii_isdigit, absl::ascii_isdigit);
  }
  return first_word.size() >= kMinRandomNameLength && has_inner_letter && has_other_form;
}

// Splits the words at `index` before their last number and its label, as in 8tgjhpart0, if all have the same
// label. A shorter or hexadecimal label could be a coincidence.
void split_off_counter(std::span<PathWords> paths, size_t index) {
  const auto get_stem = [&](const PathWords& words) {
    return words[index].substr(0, words[index].find_last_not_of("0123456789") + 1);
  };
  std::string_view label = get_stem(paths.front());
  label.remove_prefix(label.find_last_of("0123456789") + 1);
  for (const PathWords& words : paths) {
    if (get_stem(words) == words[index]) return;
    while (!get_stem(words).ends_with(label)) label.remove_prefix(1);
  }
  if (label.size() < kMinLabelLength || std::ranges::all_of(label, absl::ascii_isxdigit)) return;
  for (PathWords& words : paths) {
    const std::string_view word = words[index];
    const size_t offset = get_stem(words).size() - label.size();
    words[index] = word.substr(offset);
    words.insert(words.begin() + static_cast<ptrdiff_t>(index), word.substr(0, offset));
  }
}

// Returns `word` with one 0 for each of its numbers.
std::string get_word_form(std::string_view word) {
  std::string form;
  for (const char character : word) {
    if (!absl::ascii_isdigit(character)) {
      form += character;
    } else if (!form.ends_with('0')) {
      form += '0';
    }
  }
  return form;
}

// The word at `offset` from the start or the end of each path.
struct WordColumn {
  size_t offset = 0;
  bool is_from_end = false;

  size_t get_index(const PathWords& words) const { return is_from_end ? words.size() - 1 - offset : offset; }
  std::string_view get_word(const PathWords& words) const { return words[get_index(words)]; }
};

// Returns the columns whose words differ only in numbers.
std::vector<WordColumn> list_uniform_columns(std::span<const PathWords> paths) {
  std::vector<WordColumn> columns;
  const size_t word_count = std::ranges::min(paths, {}, &PathWords::size).size();
  for (size_t index = 0; index < 2 * word_count; ++index) {
    const WordColumn column{index / 2, index % 2 == 1};
    const std::string form = get_word_form(column.get_word(paths.front()));
    const auto has_form = [&](const PathWords& words) {
      return get_word_form(column.get_word(words)) == form;
    };
    if (std::ranges::all_of(paths, has_form)) columns.push_back(column);
  }
  return columns;
}

// Returns whether the first number in `column` ascends through all `paths`, from a value below any timestamp.
bool is_ascending_column(std::span<const PathWords> paths, WordColumn column) {
  std::optional<uint64_t> previous_number;
  for (const PathWords& words : paths) {
    const std::string_view word = column.get_word(words);
    const auto* start = std::ranges::find_if(word, absl::ascii_isdigit);
    uint64_t number = 0;
    if (!absl::SimpleAtoi(std::string(start, std::find_if_not(start, word.end(), absl::ascii_isdigit)),
                          &number) ||
        (previous_number ? number <= *previous_number : number >= kMinTimestamp))
      return false;
    previous_number = number;
  }
  return paths.size() > 1;
}

// Returns the indices of the `words` that are in none of `columns`.
std::vector<size_t> list_other_indices(const PathWords& words, std::span<const WordColumn> columns) {
  std::vector<size_t> indices(words.size());
  std::iota(indices.begin(), indices.end(), 0);
  for (const WordColumn column : columns) std::erase(indices, column.get_index(words));
  return indices;
}

// Returns whether one of the uniform `columns` counts the shards, and a digit is outside them.
bool has_counter_and_other_digits(std::span<const PathWords> paths, std::span<const WordColumn> columns) {
  const auto has_other_digit = [&](const PathWords& words) {
    return std::ranges::any_of(list_other_indices(words, columns), [&](size_t index) {
      return std::ranges::any_of(words[index], absl::ascii_isdigit);
    });
  };
  return std::ranges::any_of(columns,
                             [&](WordColumn column) { return is_ascending_column(paths, column); }) &&
         std::ranges::any_of(paths, has_other_digit);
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
  for (size_t index = 0; index < words.front().size(); ++index) {
    if (is_random_word(words, index)) split_off_counter(words, index);
    if (is_random_word(words, index)) random_indices.push_back(index);
  }
  const std::vector<WordColumn> columns = list_uniform_columns(words);
  // If no other number varies, a word that is no hash may contain the shard's.
  const auto is_varying = [&](WordColumn column) {
    return std::ranges::any_of(words, [&](const PathWords& other) {
      return column.get_word(other) != column.get_word(words.front());
    });
  };
  const auto is_no_hash = [&](size_t index) {
    return std::ranges::any_of(words, [&](const PathWords& other) {
      return !std::ranges::all_of(other[index], absl::ascii_isxdigit);
    });
  };
  if (std::ranges::none_of(columns, is_varying)) std::erase_if(random_indices, is_no_hash);
  const bool has_counter = has_counter_and_other_digits(words, columns);
  for (size_t index = 0; index < paths.size(); ++index) {
    paths[index] = mask_words(paths[index], words[index],
                              has_counter ? list_other_indices(words[index], columns) : random_indices);
  }
  return paths;
}

}  // namespace batchstore
