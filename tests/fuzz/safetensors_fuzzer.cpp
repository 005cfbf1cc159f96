#include "fuzz/fuzz_target.h"
#include "fuzz/tensor_checks.h"
#include "tensor_file/safetensors_format.h"

namespace batchstore {

void check_input(Bytes input) {
  for (const char* name : {"", "items"}) check_tensor_bounds(parse_safetensors(input, name), input.size());
}

}  // namespace batchstore
