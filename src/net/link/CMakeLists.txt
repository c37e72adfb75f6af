kestrel_library(link kestrel_crypto)
set_source_files_properties(hello.cpp PROPERTIES COMPILE_DEFINITIONS
  "KESTREL_RELEASE=${PROJECT_VERSION_MAJOR},${PROJECT_VERSION_MINOR},${PROJECT_VERSION_PATCH}")
