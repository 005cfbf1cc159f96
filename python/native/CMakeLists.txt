# Unlike the libraries, Python may come from a conda environment.
unset(CMAKE_IGNORE_PATH)
unset(CMAKE_IGNORE_PREFIX_PATH)
find_package(Python 3.10 REQUIRED COMPONENTS Interpreter Development.Module ${SKBUILD_SABI_COMPONENT})
find_package(nanobind CONFIG REQUIRED)

set(CMAKE_UNITY_BUILD OFF) # Otherwise clang-tidy would get a unity file of nanobind's own sources.
nanobind_add_module(_native STABLE_ABI NB_SUPPRESS_WARNINGS completion_queue.cpp final_flush.cpp
                    module.cpp numpy_arrays.cpp operation.cpp row_sums.cpp scans.cpp waiting.cpp)
target_link_libraries(_native PRIVATE batchstore_tensor_file)
target_link_options(_native PRIVATE LINKER:--exclude-libs,ALL)

install(TARGETS _native LIBRARY DESTINATION batchstore COMPONENT python)
install(TARGETS batchstore RUNTIME DESTINATION batchstore/bin COMPONENT python)
