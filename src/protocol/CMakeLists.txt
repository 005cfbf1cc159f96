add_module(protocol batchstore_common batchstore_config)
add_protobuf_sources(protocol)
# GCC vectorizes a select between floating-point results only if exception flags may differ. Values do not.
set_source_files_properties(row_update.cpp row_values.cpp PROPERTIES COMPILE_OPTIONS
                            "-ftree-vectorize;-fno-trapping-math;-fno-math-errno;-ffp-contract=off")
