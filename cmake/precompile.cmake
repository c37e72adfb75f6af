# Half of a file's compile time goes to other libraries' headers, so a developer's build compiles those once.
# scripts/lint runs without this, and so finds any #include that is missing.

set(common_headers
    algorithm array atomic bit charconv chrono cmath condition_variable deque functional list map memory mutex numeric
    optional ranges set span string thread unordered_map utility variant vector fmt/format.h tl/expected.hpp)

function(kestrel_precompiled name)
  set(headers ${ARGN})
  list(TRANSFORM headers REPLACE "(.+)" "<\\1>")
  file(CONFIGURE OUTPUT ${name}.cpp CONTENT "")
  add_library(${name} OBJECT ${PROJECT_BINARY_DIR}/${name}.cpp)
  target_link_libraries(${name} PRIVATE fmt::fmt tl::expected)
  target_precompile_headers(${name} PRIVATE ${headers})
  target_compile_options(${name} PRIVATE "$<$<CXX_COMPILER_ID:Clang>:SHELL:-Xclang -fno-pch-timestamp>") # for ccache
endfunction()
kestrel_precompiled(headers_for_parts ${common_headers})
kestrel_precompiled(headers_for_tests ${common_headers} gmock/gmock.h gtest/gtest.h)
target_link_libraries(headers_for_tests PRIVATE GTest::gmock)

function(kestrel_use_precompiled folder)
  get_property(targets DIRECTORY ${folder} PROPERTY BUILDSYSTEM_TARGETS)
  # The kernels have their own instruction sets.
  list(REMOVE_ITEM targets kestrel_field)
  foreach(target ${targets})
    get_target_property(type ${target} TYPE)
    if(target MATCHES "_test$")
      target_precompile_headers(${target} REUSE_FROM headers_for_tests)
    elseif(type MATCHES "STATIC_LIBRARY|EXECUTABLE")
      target_precompile_headers(${target} REUSE_FROM headers_for_parts)
    else()
      continue()
    endif()
    # GCC 12 forgets a precompiled header's pragmas, and <string> has them for these false alarms.
    target_compile_options(${target} PRIVATE
                           "$<$<CXX_COMPILER_ID:GNU>:-Wno-array-bounds;-Wno-stringop-overflow;-Wno-stringop-overread>")
  endforeach()
  get_property(folders DIRECTORY ${folder} PROPERTY SUBDIRECTORIES)
  foreach(inner ${folders})
    kestrel_use_precompiled(${inner})
  endforeach()
endfunction()
kestrel_use_precompiled(${PROJECT_SOURCE_DIR})
