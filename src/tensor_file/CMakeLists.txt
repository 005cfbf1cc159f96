find_package(nlohmann_json REQUIRED GLOBAL)
add_module(tensor_file batchstore_common nlohmann_json::nlohmann_json)
