cmake_minimum_required(VERSION 3.25)
include(${CMAKE_CURRENT_LIST_DIR}/../../cmake/unity_build.cmake)

set(PROJECT_SOURCE_DIR ${CMAKE_CURRENT_BINARY_DIR}/project)
set(source_directory ${PROJECT_SOURCE_DIR}/src/module)
file(WRITE ${PROJECT_SOURCE_DIR}/src/common/limits.h "#pragma once\ninline constexpr int kHeaderLimit = 1;\n")
file(WRITE ${PROJECT_SOURCE_DIR}/src/common/unrelated.h "#pragma once\nstruct Unrelated {};\n")
file(WRITE ${source_directory}/module.h "#pragma once\n#include \"common/limits.h\"\nvoid write_row(int row);\n")
file(WRITE ${source_directory}/first.cpp [=[
#include "module.h"
namespace batchstore {
namespace {
using namespace std::chrono_literals;
using Rows = std::vector<int>;
constexpr int kLimit = 1;
constexpr int kSizes[] = {1, 2};
constexpr Duration kTimeout{1};
class alignas(64) Reader final : public Base {
  int get_size();
};
[[nodiscard]] std::map<int, int> parse_rows(int row) { return {}; }
}  // namespace
void write_row(int row) {}
void Writer::flush() {}
}  // namespace batchstore
]=])

# Checks whether a source that consists of `text` and follows first.cpp is excluded.
function(expect_exclusion is_expected text)
  set(source ${source_directory}/second.cpp)
  file(WRITE ${source} "\nnamespace batchstore {\n${text}\n}  // namespace batchstore\n")
  list_unity_conflicts("${source_directory}/first.cpp;${source}" excluded_sources)
  if(is_expected)
    set(expected_sources ${source})
  endif()
  if(NOT "${excluded_sources}" STREQUAL "${expected_sources}")
    message(SEND_ERROR "excluded_sources is [${excluded_sources}], expected [${expected_sources}] for: ${text}")
  endif()
endfunction()

expect_exclusion(TRUE "#define LIMIT 1")
expect_exclusion(TRUE "using Rows = int;")
expect_exclusion(TRUE "constexpr int kLimit = 2;")
expect_exclusion(TRUE "int kSizes;")
expect_exclusion(TRUE "constexpr auto kTimeout =\n    2s;")
expect_exclusion(TRUE "enum class Reader : uint8_t {};")
expect_exclusion(TRUE "template <typename T>\nT parse_rows(T overload) {}")
expect_exclusion(TRUE "namespace {\nconstexpr int kHeaderLimit = 2;\n}  // namespace")

expect_exclusion(FALSE "")
expect_exclusion(FALSE "using namespace std::chrono_literals;")
expect_exclusion(FALSE "namespace {\nstruct Unrelated {};\nint get_size();\n}  // namespace\nvoid write_row(char row) {}")
expect_exclusion(FALSE "void Log::flush() {}")
