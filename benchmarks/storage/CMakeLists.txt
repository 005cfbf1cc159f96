find_package(CLI11 REQUIRED GLOBAL)
add_executable(store_benchmark store_benchmark.cpp)
target_link_libraries(store_benchmark PRIVATE batchstore_storage CLI11::CLI11)
add_executable(sync_fan_out_benchmark sync_fan_out_benchmark.cpp)
target_link_libraries(sync_fan_out_benchmark PRIVATE batchstore_storage CLI11::CLI11)

# Adds the comparison in docs/storage.md. Off because no other target needs librocksdb-dev.
option(BATCHSTORE_BUILD_ROCKSDB_BENCHMARK "Build the symbol store's comparison with RocksDB" OFF)
if(BATCHSTORE_BUILD_ROCKSDB_BENCHMARK)
  add_executable(rocksdb_benchmark rocksdb_benchmark.cpp)
  target_link_libraries(rocksdb_benchmark PRIVATE batchstore_common batchstore_io CLI11::CLI11 rocksdb)
endif()
