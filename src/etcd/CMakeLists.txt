find_package(CURL 7.80 REQUIRED GLOBAL)
find_package(nlohmann_json REQUIRED GLOBAL)
add_module(etcd batchstore_io CURL::libcurl nlohmann_json::nlohmann_json)
