// Builds tensor files in memory.
#pragma once

#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "common/types.h"

namespace batchstore {

inline Bytes view_bytes(const std::string& text) { return std::as_bytes(std::span(text)); }

template <typename Element>
std::string encode_elements(const std::vector<Element>& elements) {
  return {reinterpret_cast<const char*>(elements.data()), elements.size() * sizeof(Element)};
}

inline std::string make_npy_file(const std::string& header, const std::string& data, char version = 1) {
  const std::string length = encode_elements<uint64_t>({header.size()}).substr(0, version == 1 ? 2 : 4);
  return "\x93NUMPY" + std::string{version, 0} + length + header + data;
}

inline std::string make_dictionary(const std::string& dtype, const std::string& shape,
                                   const std::string& fortran_order = "False") {
  return "{'descr': " + dtype + ", 'fortran_order': " + fortran_order + ", 'shape': " + shape + ", }\n";
}

inline std::string make_safetensors_file(const std::string& header, const std::string& data) {
  return encode_elements<uint64_t>({header.size()}) + header + data;
}

#define EXPECT_ERROR(status, text) EXPECT_THAT(std::string((status).message()), testing::HasSubstr(text))

}  // namespace batchstore
