find_package(Threads REQUIRED GLOBAL)
add_module(storage batchstore_common batchstore_io Threads::Threads)
