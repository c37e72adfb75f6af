add_executable(patch-cost patch_cost.cpp)
target_link_libraries(patch-cost PRIVATE kestrel_patch kestrel_host)
add_executable(patch-memory patch_memory.cpp)
target_link_libraries(patch-memory PRIVATE kestrel_patch kestrel_host)
