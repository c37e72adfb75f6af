# How each folder becomes a library or a test program.

# Builds the current folder's sources as kestrel_NAME. The other arguments are what it links.
function(kestrel_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_library(kestrel_${name} STATIC ${sources})
  target_include_directories(kestrel_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(kestrel_${name} PUBLIC ${ARGN})
  set_property(GLOBAL APPEND PROPERTY KESTREL_LIBRARIES kestrel_${name})
endfunction()

# Builds the current folder's sources as the GoogleTest program NAME_test. The folder may first list its `crowds`:
# long tests, which start before all others, and are left out under sanitizers.
function(kestrel_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_test PRIVATE GTest::gmock_main ${ARGN})
  if(name MATCHES "^(sim|hooks|store)$") # they have the longest tests, which CTest then starts first
    set(order PROPERTIES COST 1000)
  endif()
  set(discover ${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 300)
  set_property(GLOBAL APPEND PROPERTY KESTREL_TESTS ${name}_test)
  if(NOT crowds)
    gtest_discover_tests(${discover} ${order})
    return()
  endif()
  list(JOIN crowds : filter)
  gtest_discover_tests(${discover} TEST_FILTER -${filter} ${order})
  if(NOT KESTREL_SANITIZE)
    gtest_discover_tests(${discover} TEST_FILTER ${filter} PROPERTIES COST 2000)
  endif()
endfunction()
