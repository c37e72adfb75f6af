kestrel_library(store kestrel_records kestrel_patch)

# Lowest first: each folder may use only those before it.
set(folders shared homes serving staging patching upgrade installing)
foreach(folder ${folders})
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cpp)
  target_sources(kestrel_store PRIVATE ${sources})
endforeach()
