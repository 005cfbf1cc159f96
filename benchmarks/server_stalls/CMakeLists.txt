find_package(CLI11 REQUIRED GLOBAL)
list_sources(sources)
add_executable(server_stalls ${sources})
target_link_libraries(server_stalls PRIVATE batchstore_simulated_cluster batchstore_bench CLI11::CLI11)
