find_package(nlohmann_json REQUIRED GLOBAL)
add_module(tensor_file batchstore_client nlohmann_json::nlohmann_json)
