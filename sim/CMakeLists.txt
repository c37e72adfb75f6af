add_library(kestrel_memory_disk STATIC disk_device.cpp disk_file.cpp disk_image.cpp memory_disk.cpp)
target_include_directories(kestrel_memory_disk PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(kestrel_memory_disk PUBLIC kestrel_disk)

add_library(kestrel_null_cipher STATIC null_cipher.cpp)
target_include_directories(kestrel_null_cipher PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(kestrel_null_cipher PUBLIC kestrel_link)

add_library(kestrel_queues STATIC netem/codel.cpp netem/queue.cpp netem/trace.cpp)
target_include_directories(kestrel_queues PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(kestrel_queues PUBLIC kestrel_netem)

find_package(LibLZMA REQUIRED)
file(GLOB engine_sources CONFIGURE_DEPENDS engine/*.cpp)
add_library(kestrel_sim STATIC ${engine_sources})
target_link_libraries(kestrel_sim PUBLIC kestrel_memory_disk kestrel_queues kestrel_node kestrel_publish kestrel_sticks kestrel_store
                                         kestrel_verdict kestrel_hooks kestrel_null_cipher LibLZMA::LibLZMA Threads::Threads)
add_executable(kestrel-sim program/main.cpp program/timeline.cpp)
target_link_libraries(kestrel-sim PRIVATE kestrel_sim)

file(GLOB fault_sources CONFIGURE_DEPENDS faults/*.cpp)
add_library(kestrel_faults STATIC ${fault_sources})
target_link_libraries(kestrel_faults PUBLIC kestrel_sim)
add_executable(kestrel-faults program/faults_main.cpp)
target_link_libraries(kestrel-faults PRIVATE kestrel_faults)

file(GLOB_RECURSE matrix_sources CONFIGURE_DEPENDS matrix/*.cpp)
add_library(kestrel_matrix STATIC ${matrix_sources})
target_link_libraries(kestrel_matrix PUBLIC kestrel_sim)
add_executable(kestrel-matrix program/matrix_main.cpp)
target_compile_definitions(kestrel-matrix PRIVATE KESTREL_MATRIX_FOLDER="${CMAKE_CURRENT_SOURCE_DIR}/matrix")
target_link_libraries(kestrel-matrix PRIVATE kestrel_matrix)
