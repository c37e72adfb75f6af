add_executable(update-cost update_cost.cpp)
target_link_libraries(update-cost PRIVATE kestrel_bundle kestrel_host)

add_executable(urgent-time urgent_time.cpp)
target_link_libraries(urgent-time PRIVATE kestrel_sim)
