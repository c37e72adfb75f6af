# Goes beside the binary, where test_field.py looks for it.
add_library(field_shim MODULE field_shim.cpp)
set_target_properties(field_shim PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
add_library(share_shim MODULE share_shim.cpp)
set_target_properties(share_shim PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
add_library(exfat_shim MODULE exfat_shim.cpp)
set_target_properties(exfat_shim PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
add_library(barrier_shim MODULE barrier_shim.cpp)
set_target_properties(barrier_shim PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
# It also goes into programs that have no sanitizer. The guard of a static would call a function that it wraps.
target_compile_options(barrier_shim PRIVATE -fno-sanitize=all -fno-threadsafe-statics)
target_link_options(barrier_shim PRIVATE -fno-sanitize=all)
