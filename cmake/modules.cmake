include(${CMAKE_CURRENT_LIST_DIR}/unity_build.cmake)

# Adds every directory below `parent` that has a CMakeLists.txt.
function(add_child_directories parent)
  file(GLOB_RECURSE list_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${parent}/CMakeLists.txt)
  foreach(list_file ${list_files})
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Sets `output_variable` to the sources of the current directory and of its children that have no CMakeLists.txt,
# prepared for a unity build if that is on.
function(list_sources output_variable)
  file(GLOB candidates CONFIGURE_DEPENDS *.cpp */*.cpp)
  set(sources "")
  foreach(source ${candidates})
    cmake_path(GET source PARENT_PATH directory)
    if(directory STREQUAL CMAKE_CURRENT_SOURCE_DIR OR NOT EXISTS ${directory}/CMakeLists.txt)
      list(APPEND sources ${source})
    endif()
  endforeach()
  if(CMAKE_UNITY_BUILD)
    list_unity_conflicts("${sources}" conflicting_sources)
    set_property(SOURCE ${conflicting_sources} PROPERTY SKIP_UNITY_BUILD_INCLUSION ON)
  endif()
  set(${output_variable} ${sources} PARENT_SCOPE)
endfunction()

# Builds the current directory's sources as the static library batchstore_<name>, linked to ARGN.
function(add_module name)
  list_sources(sources)
  add_library(batchstore_${name} STATIC ${sources})
  target_include_directories(batchstore_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(batchstore_${name} PUBLIC ${ARGN})
endfunction()

# Compiles the current directory's .proto files into the module <name>. Their headers are "<name>/<file>.pb.h". The target
# protobuf_sources generates the code without compiling it.
find_package(Protobuf REQUIRED)
add_custom_target(protobuf_sources)
function(add_protobuf_sources name)
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${output_directory})
  file(GLOB schemas CONFIGURE_DEPENDS *.proto)
  list(TRANSFORM schemas REPLACE ".*/(.*)\\.proto$" "${output_directory}/${name}/\\1.pb.cc" OUTPUT_VARIABLE sources)
  list(TRANSFORM sources REPLACE "cc$" "h" OUTPUT_VARIABLE headers)
  add_custom_command(
    OUTPUT ${sources} ${headers} DEPENDS ${schemas} VERBATIM
    COMMAND protobuf::protoc --proto_path=${PROJECT_SOURCE_DIR}/src --cpp_out=${output_directory} ${schemas})
  add_custom_target(${name}_protobuf_sources DEPENDS ${sources})
  add_dependencies(protobuf_sources ${name}_protobuf_sources)
  add_dependencies(batchstore_${name} protobuf_sources)
  set_property(SOURCE ${sources} PROPERTY SKIP_UNITY_BUILD_INCLUSION ON)
  target_sources(batchstore_${name} PRIVATE ${sources})
  target_include_directories(batchstore_${name} SYSTEM PRIVATE ${output_directory})
  target_link_libraries(batchstore_${name} PRIVATE protobuf::libprotobuf-lite)
endfunction()

# Builds the current directory's sources as the GoogleTest program <name>_test, linked to ARGN.
function(add_module_test name)
  list_sources(sources)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE GTest::gmock GTest::gtest_main ${ARGN})
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
endfunction()
