# Every peer must deflate as the publisher did, so zlib is part of the program.
set(ZLIB_USE_STATIC_LIBS ON)
find_package(ZLIB REQUIRED)
find_package(zstd REQUIRED)
kestrel_library(patch kestrel_bundle zstd::libzstd_static ZLIB::ZLIB)
target_compile_definitions(kestrel_patch PUBLIC ZLIB_CONST)
target_link_options(kestrel_patch INTERFACE LINKER:--exclude-libs,libz.a) # shared libraries keep the system's zlib
