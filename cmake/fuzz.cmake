# Builds each tests/fuzz/NAME.cpp as the libFuzzer program fuzz_NAME. The target `fuzzers` is all of them.

get_property(libraries GLOBAL PROPERTY KESTREL_LIBRARIES)
file(GLOB sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/fuzz/*.cpp)
add_custom_target(fuzzers)
foreach(source ${sources})
  cmake_path(GET source STEM name)
  add_executable(fuzz_${name} ${source})
  target_include_directories(fuzz_${name} PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(fuzz_${name} PRIVATE kestrel_memory_disk kestrel_null_cipher kestrel_queues ${libraries}
                                             -fsanitize=fuzzer)
  add_dependencies(fuzzers fuzz_${name})
endforeach()
