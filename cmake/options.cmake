# The kinds of build. CMakePresets.json names the usual combinations.

option(KESTREL_DEVELOP "Also build the tests, the simulator and the benchmarks, with warnings as errors" OFF)
option(KESTREL_FUZZ "Build the targets in tests/fuzz (needs clang and KESTREL_DEVELOP)" OFF)
option(KESTREL_UNITY "Compile sources in batches, which is quicker from cold (needs KESTREL_DEVELOP)" OFF)
option(KESTREL_STATIC "Link everything into the program (scripts/package sets this up)" OFF)
set(KESTREL_SANITIZE "" CACHE STRING "What to pass to -fsanitize, such as address,undefined or thread")

add_compile_options(-Wall -Wextra -Wpedantic -Wshadow -Wno-missing-field-initializers)
add_compile_options(-fstack-protector-strong)
add_link_options(LINKER:-z,relro,-z,now)
if(KESTREL_DEVELOP)
  add_compile_options(-Werror)
endif()

# The build type for sanitizers: optimised, but with every assertion, the standard library's too.
set(CMAKE_CXX_FLAGS_CHECKED "-O2 -g1 -fno-omit-frame-pointer -D_GLIBCXX_ASSERTIONS")

if(KESTREL_SANITIZE)
  add_compile_options(-fsanitize=${KESTREL_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${KESTREL_SANITIZE})
endif()
if(KESTREL_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()
if(KESTREL_STATIC)
  add_compile_options(-fPIE -ffunction-sections -fdata-sections)
  add_link_options(-static-pie LINKER:--gc-sections)
endif()
