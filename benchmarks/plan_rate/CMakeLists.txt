add_executable(plan_rate_benchmark main.cpp)
target_link_libraries(plan_rate_benchmark PRIVATE batchstore_config batchstore_io batchstore_placement
                                                  batchstore_protocol)
