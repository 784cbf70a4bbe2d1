find_package(prometheus-cpp REQUIRED)

# The live page and the OpenAPI description are compiled into the binary.
file(GLOB embedded_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/*.* ${PROJECT_SOURCE_DIR}/docs/openapi.yaml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${embedded_files})
set(entries "")
foreach(path ${embedded_files})
  get_filename_component(name ${path} NAME)
  file(READ ${path} contents)
  string(APPEND entries "{\"${name}\", R\"paulimesh(${contents})paulimesh\"},\n")
endforeach()
file(CONFIGURE OUTPUT generated/embedded_files.inc CONTENT "@entries@" @ONLY)

add_component(api LIBRARIES paulimesh_coordinator paulimesh_worker prometheus-cpp::core)
target_include_directories(paulimesh_api PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
