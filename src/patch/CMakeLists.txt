# Every peer must deflate as the publisher did, so zlib is part of the program.
set(ZLIB_USE_STATIC_LIBS ON)
find_package(ZLIB REQUIRED)
find_package(zstd REQUIRED)
kestrel_library(patch kestrel_bundle zstd::libzstd_static ZLIB::ZLIB)
