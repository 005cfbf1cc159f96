find_package(tomlplusplus REQUIRED GLOBAL)
add_module(config batchstore_common tomlplusplus::tomlplusplus)
