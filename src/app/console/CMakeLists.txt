find_package(nlohmann_json 3 REQUIRED)

kestrel_library(console kestrel_verdict kestrel_census kestrel_membership kestrel_host kestrel_bundle nlohmann_json::nlohmann_json
                ${EVENT_EXTRA_LIBRARY} ${EVENT_CORE_LIBRARY})

# The page's files go into the program as string literals.
foreach(name index.html page.css page.js)
  set(source ${CMAKE_CURRENT_SOURCE_DIR}/page/${name})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
  file(READ ${source} text)
  file(CONFIGURE OUTPUT embedded/${name}.inc CONTENT "R\"embedded(@text@)embedded\"\n" @ONLY)
endforeach()
target_include_directories(kestrel_console PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
