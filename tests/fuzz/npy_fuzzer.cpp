#include "fuzz/fuzz_target.h"
#include "fuzz/tensor_checks.h"
#include "tensor_file/npy_format.h"

namespace batchstore {

void check_input(Bytes input) { check_tensor_bounds(parse_npy(input), input.size()); }

}  // namespace batchstore
