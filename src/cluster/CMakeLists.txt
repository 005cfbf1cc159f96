find_package(OpenSSL 3 REQUIRED GLOBAL)
find_package(nlohmann_json REQUIRED GLOBAL)
add_module(cluster batchstore_config batchstore_etcd nlohmann_json::nlohmann_json OpenSSL::Crypto)
