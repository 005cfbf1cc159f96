find_package(prometheus-cpp REQUIRED GLOBAL)
add_module(metrics batchstore_config batchstore_io batchstore_protocol prometheus-cpp::core microhttpd)
