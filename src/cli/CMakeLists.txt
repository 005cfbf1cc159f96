list_sources(sources)
add_executable(batchstore ${sources})
target_compile_definitions(batchstore PRIVATE BATCHSTORE_VERSION="${PROJECT_VERSION}")
target_link_libraries(batchstore PRIVATE batchstore_common)
find_package(nlohmann_json REQUIRED GLOBAL)
target_link_libraries(batchstore PRIVATE batchstore_code nlohmann_json::nlohmann_json)
target_link_libraries(batchstore PRIVATE batchstore_bench batchstore_demo batchstore_tensor_file)
target_link_libraries(batchstore PRIVATE batchstore_cluster batchstore_coordinator batchstore_gateway batchstore_metrics batchstore_server
                      batchstore_witness)
