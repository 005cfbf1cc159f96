find_package(tomlplusplus REQUIRED GLOBAL)
add_module(config batchstore_code tomlplusplus::tomlplusplus)
