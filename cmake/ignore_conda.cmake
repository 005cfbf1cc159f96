# Hides conda environments from the build, which uses the system's compiler and libraries. An environment has
# some of those libraries too, in versions that do not link with the system's others. Include before project().

set(search_directories "$ENV{PATH}:$ENV{CMAKE_PREFIX_PATH}:$ENV{CONDA_PREFIX}")
string(REPLACE ":" ";" search_directories "${search_directories}")
foreach(directory ${search_directories} ${Python_EXECUTABLE})
  string(REGEX REPLACE "/bin(/[^/]*)?$" "" prefix "${directory}")
  if(IS_DIRECTORY "${prefix}/conda-meta")
    file(GLOB sysroot_prefixes "${prefix}/*-conda-linux-gnu/sysroot/usr")
    list(APPEND CMAKE_IGNORE_PREFIX_PATH "${prefix}" ${sysroot_prefixes})
    list(APPEND CMAKE_IGNORE_PATH "${prefix}" "${prefix}/bin" "${prefix}/include" "${prefix}/lib")
  endif()
endforeach()

# The activation of conda's compiler sets these.
if("$ENV{CXX}" MATCHES "-conda-linux-gnu-")
  foreach(name CXX CXXFLAGS LDFLAGS)
    unset(ENV{${name}})
  endforeach()
  foreach(tool AR CXX_COMPILER_AR CXX_COMPILER_RANLIB LINKER RANLIB STRIP)
    unset(CMAKE_${tool} CACHE)
  endforeach()
endif()
