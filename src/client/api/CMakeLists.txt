include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

add_module(client batchstore_client_core batchstore_config batchstore_io)

# The installed package: libbatchstore.so and the public headers, as batchstore::client.
add_library(batchstore_shared SHARED $<TARGET_OBJECTS:batchstore_client>)
target_link_libraries(batchstore_shared PRIVATE batchstore_client)
target_link_options(batchstore_shared PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_compile_features(batchstore_shared INTERFACE cxx_std_20)
set_target_properties(
  batchstore_shared PROPERTIES OUTPUT_NAME batchstore EXPORT_NAME client VERSION ${PROJECT_VERSION}
                               SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/batchstore)
write_basic_package_version_file(batchstore-config-version.cmake COMPATIBILITY SameMinorVersion)
install(TARGETS batchstore_shared EXPORT batchstore LIBRARY COMPONENT library
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/batchstore TYPE INCLUDE COMPONENT library)
install(EXPORT batchstore NAMESPACE batchstore:: FILE batchstore-config.cmake DESTINATION ${package_directory}
        COMPONENT library)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/batchstore-config-version.cmake DESTINATION ${package_directory}
        COMPONENT library)
