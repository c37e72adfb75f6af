find_package(CLI11 REQUIRED)
add_executable(census-bench main.cpp)
target_include_directories(census-bench PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(census-bench PRIVATE kestrel_census kestrel_netem kestrel_null_cipher CLI11::CLI11)
