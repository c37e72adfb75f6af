# The codec and its tests alone, for a cross compiler that has none of the other libraries. See scripts/test-arm.
cmake_minimum_required(VERSION 3.25)
project(kestrel_codec LANGUAGES C CXX)

cmake_path(SET PROJECT_SOURCE_DIR NORMALIZE ${CMAKE_CURRENT_SOURCE_DIR}/../..)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_subdirectory(/usr/src/googletest googletest EXCLUDE_FROM_ALL SYSTEM)
include(GoogleTest)

set(CMAKE_CXX_STANDARD 20)
include(../options.cmake)
include(../parts.cmake)

# Debian's cross compilers search /usr/include last, so they find the host's copies of these headers.
add_library(fmt::fmt INTERFACE IMPORTED)
target_compile_definitions(fmt::fmt INTERFACE FMT_HEADER_ONLY)
add_library(tl::expected INTERFACE IMPORTED)

foreach(folder src/core/base src/core/field src/core/code tests/field tests/code)
  add_subdirectory(${PROJECT_SOURCE_DIR}/${folder} ${folder})
endforeach()
