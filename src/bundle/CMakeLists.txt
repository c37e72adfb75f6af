find_package(zstd REQUIRED)
find_library(UTF8PROC_LIBRARY utf8proc REQUIRED)
kestrel_library(bundle kestrel_base kestrel_trust kestrel_code kestrel_disk zstd::libzstd_static ${UTF8PROC_LIBRARY})
