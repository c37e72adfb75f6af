# BLAKE3's own C library. Debian 12 has it only as source, inside the package of its Rust crate.

enable_language(C ASM)
file(GLOB crates ${CMAKE_SYSROOT}/usr/share/cargo/registry/blake3-*/c)
find_path(BLAKE3_SOURCE blake3_dispatch.c PATHS ${crates} NO_CMAKE_FIND_ROOT_PATH REQUIRED)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  file(GLOB vector_code ${BLAKE3_SOURCE}/*_x86-64_unix.S)
elseif(CMAKE_SYSTEM_PROCESSOR STREQUAL aarch64)
  set(vector_code ${BLAKE3_SOURCE}/blake3_neon.c)
endif()
add_library(blake3 STATIC ${BLAKE3_SOURCE}/blake3.c ${BLAKE3_SOURCE}/blake3_dispatch.c ${BLAKE3_SOURCE}/blake3_portable.c
                          ${vector_code})
# BLAKE3_TESTING only makes its choice of instructions visible, for KESTREL_KERNEL.
set_target_properties(blake3 PROPERTIES COMPILE_OPTIONS "-O3;-fPIE;-DBLAKE3_TESTING" EXPORT_COMPILE_COMMANDS OFF)
target_include_directories(blake3 SYSTEM PUBLIC ${BLAKE3_SOURCE})
