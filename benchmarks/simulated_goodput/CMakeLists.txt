find_package(CLI11 REQUIRED GLOBAL)
list_sources(sources)
add_executable(simulated_goodput ${sources})
target_link_libraries(simulated_goodput PRIVATE batchstore_simulated_cluster batchstore_bench CLI11::CLI11)
