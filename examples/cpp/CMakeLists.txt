cmake_minimum_required(VERSION 3.25)
project(batchstore_example LANGUAGES CXX)

find_package(batchstore REQUIRED)
add_executable(lookup lookup.cpp)
target_link_libraries(lookup PRIVATE batchstore::client)
