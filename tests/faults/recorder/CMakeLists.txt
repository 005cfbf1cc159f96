list_sources(sources)
add_executable(fault_recorder ${sources})
find_package(nlohmann_json REQUIRED GLOBAL)
target_link_libraries(fault_recorder PRIVATE batchstore_client batchstore_history batchstore_placement
                                             nlohmann_json::nlohmann_json)
