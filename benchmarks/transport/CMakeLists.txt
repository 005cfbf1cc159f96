list_sources(sources)
add_executable(transport_benchmark ${sources})
target_include_directories(transport_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(transport_benchmark PRIVATE batchstore_io)
