// Defines libFuzzer's entry point. Each fuzzer includes this once and defines check_input.
#pragma once

#include "common/check.h"
#include "common/types.h"

namespace batchstore {

// Aborts if the code under test mishandles `input`.
void check_input(Bytes input);

}  // namespace batchstore

// NOLINTNEXTLINE(misc-definitions-in-headers): libFuzzer needs a symbol that is not inline.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  batchstore::check_input(std::as_bytes(std::span(data, size)));
  return 0;
}
