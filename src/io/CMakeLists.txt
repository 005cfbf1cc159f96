find_package(Threads REQUIRED GLOBAL)
add_module(io batchstore_common sodium Threads::Threads)
