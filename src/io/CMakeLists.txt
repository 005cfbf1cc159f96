find_package(OpenSSL 3 REQUIRED GLOBAL)
find_package(Threads REQUIRED GLOBAL)
add_module(io batchstore_common OpenSSL::SSL sodium Threads::Threads)
