include(${CMAKE_CURRENT_LIST_DIR}/unity_build.cmake)

# Adds every directory below `parent` that has a CMakeLists.txt.
function(add_child_directories parent)
  file(GLOB_RECURSE list_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${parent}/CMakeLists.txt)
  foreach(list_file ${list_files})
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Sets `output_variable` to the current directory's sources, prepared for a unity build if that is on.
function(list_sources output_variable)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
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

# Builds the current directory's sources as the GoogleTest program <name>_test, linked to ARGN.
function(add_module_test name)
  list_sources(sources)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE GTest::gmock GTest::gtest_main ${ARGN})
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
endfunction()
