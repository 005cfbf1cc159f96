cmake_minimum_required(VERSION 3.25)
include(cmake/ignore_conda.cmake)
project(batchstore VERSION 0.5.0 LANGUAGES CXX)

option(BATCHSTORE_BUILD_TESTS "Build the tests and benchmarks" OFF)
option(BATCHSTORE_BUILD_PYTHON "Build the Python extension module; needs nanobind" OFF)
option(BATCHSTORE_BUILD_FUZZERS "Link tests/fuzz to libFuzzer; needs the flags of the fuzz preset" OFF)
# Saves CPU time on small lookups (journal/lookup-cpu-cost.md), but lengthens the build. The release preset
# turns it on.
option(BATCHSTORE_LTO "Link the batchstore executable with link-time optimization" OFF)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-semantic-interposition -fno-plt)
if(BATCHSTORE_LTO)
  # The objects also hold machine code, so that the tests link quickly.
  add_compile_options(-flto -ffat-lto-objects)
  add_link_options($<IF:$<STREQUAL:$<TARGET_PROPERTY:NAME>,batchstore>,-flto=auto,-fno-lto>)
  # An archive's index lists libstdc++ functions that only the LTO data defines. Unless they are resolved first,
  # a link without LTO loads a member again from a repeated archive.
  link_libraries($<BUILD_INTERFACE:stdc++>)
endif()

include(cmake/modules.cmake)

add_child_directories(src)
if(BATCHSTORE_BUILD_PYTHON)
  add_subdirectory(python/native)
endif()
if(BATCHSTORE_BUILD_FUZZERS)
  enable_testing()
  add_subdirectory(tests/fuzz)
elseif(BATCHSTORE_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
  add_child_directories(tests)
  add_child_directories(benchmarks)
endif()
