find_package(GTest REQUIRED)
include(GoogleTest)

file(GLOB suites CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(suite ${suites})
  cmake_path(GET suite PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()

get_property(programs GLOBAL PROPERTY KESTREL_TESTS)
add_custom_target(test_programs DEPENDS ${programs})
