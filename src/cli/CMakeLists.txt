file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(batchstore ${sources})
target_compile_definitions(batchstore PRIVATE BATCHSTORE_VERSION="${PROJECT_VERSION}")
target_link_libraries(batchstore PRIVATE batchstore_common)
