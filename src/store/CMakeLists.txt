kestrel_library(store kestrel_records)
file(GLOB sources CONFIGURE_DEPENDS */*.cpp)
target_sources(kestrel_store PRIVATE ${sources})
