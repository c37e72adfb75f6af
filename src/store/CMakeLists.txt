kestrel_library(store kestrel_records kestrel_patch)
file(GLOB sources CONFIGURE_DEPENDS */*.cpp)
target_sources(kestrel_store PRIVATE ${sources})
