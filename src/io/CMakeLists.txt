find_package(OpenSSL 3 REQUIRED GLOBAL)
find_package(Threads REQUIRED GLOBAL)
add_module(io batchstore_common OpenSSL::SSL sodium uring Threads::Threads)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_link_libraries(batchstore_io PUBLIC IPSec_MB)
  # Its deprecated macros, such as SHA1, collide with the names of OpenSSL.
  target_compile_definitions(batchstore_io PRIVATE NO_COMPAT_IMB_API_053)
endif()
