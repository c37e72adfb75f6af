find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_path(TOMLPLUSPLUS_INCLUDE toml++/toml.h REQUIRED) # used header-only

kestrel_library(cli kestrel_hooks kestrel_host kestrel_publish kestrel_sticks kestrel_console)
target_link_libraries(kestrel_cli PRIVATE CLI11::CLI11 nlohmann_json::nlohmann_json)
target_include_directories(kestrel_cli SYSTEM PRIVATE ${TOMLPLUSPLUS_INCLUDE})
set_source_files_properties(command_line.cpp PROPERTIES COMPILE_DEFINITIONS KESTREL_VERSION="${PROJECT_VERSION}")

add_executable(kestrel main/main.cpp)
target_link_libraries(kestrel PRIVATE kestrel_cli)
