find_package(CLI11 REQUIRED GLOBAL)
find_package(nlohmann_json REQUIRED GLOBAL)
find_package(OpenMP REQUIRED GLOBAL)
list_sources(sources)
add_executable(goodput_model ${sources})
target_link_libraries(goodput_model PRIVATE batchstore_scheduler batchstore_placement CLI11::CLI11
                      nlohmann_json::nlohmann_json OpenMP::OpenMP_CXX)
