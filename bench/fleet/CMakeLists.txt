find_package(PkgConfig REQUIRED)
pkg_check_modules(fuse REQUIRED IMPORTED_TARGET fuse3)
add_executable(thin-disk main.cpp thin_disk.cpp trunk.cpp)
target_link_libraries(thin-disk PRIVATE PkgConfig::fuse)
