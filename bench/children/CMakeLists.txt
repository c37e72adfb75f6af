add_executable(bench-children main.cpp)
target_include_directories(bench-children PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(bench-children PRIVATE kestrel_cli)
