kestrel_library(field kestrel_base)

# Only these files may use the newer instructions, and they run only where the processor has them.
if(CMAKE_SYSTEM_PROCESSOR MATCHES "x86_64|AMD64")
  set_source_files_properties(kernel_ssse3.cpp PROPERTIES COMPILE_OPTIONS "-mssse3")
  set_source_files_properties(kernel_avx2.cpp PROPERTIES COMPILE_OPTIONS "-mavx2")
  set_source_files_properties(kernel_gfni128.cpp PROPERTIES COMPILE_OPTIONS "-mssse3;-mgfni")
  set_source_files_properties(kernel_gfni256.cpp PROPERTIES COMPILE_OPTIONS "-mavx2;-mgfni")
  set_source_files_properties(kernel_gfni512.cpp PROPERTIES COMPILE_OPTIONS "-mavx512f;-mavx512bw;-mavx512vl;-mgfni")
endif()
