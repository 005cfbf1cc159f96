add_executable(code_search main.cpp)
target_link_libraries(code_search PRIVATE batchstore_code)
