cmake_minimum_required(VERSION 3.25)
project(kestrel VERSION 0.5.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_OPTIMIZE_DEPENDENCIES ON) # so that make, too, compiles the libraries side by side
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

include(cmake/options.cmake)
include(cmake/parts.cmake)
include(cmake/dependencies.cmake)

# Lowest layer first: each part may use only those before it.
set(parts
    core/base core/field core/crypto core/code core/disk
    net/link net/trust net/membership net/rate net/netem
    bundle bundle/patch
    store/inspect store/records store store/verify store/publish store/sticks
    swarm/wire swarm/site swarm/catalogue swarm/assemble swarm/fetch swarm/serve swarm/cast swarm/relay
    fleet/census fleet/verdict
    app/node app/hooks app/host app/console app/cli)
foreach(part ${parts})
  add_subdirectory(src/${part})
endforeach()
include(cmake/install.cmake)

if(KESTREL_DEVELOP)
  enable_testing()
  add_subdirectory(sim)
  add_subdirectory(bench)
  add_subdirectory(tests)
endif()
if(KESTREL_UNITY)
  include(cmake/unity.cmake)
endif()
if(KESTREL_FUZZ)
  include(cmake/fuzz.cmake)
endif()
