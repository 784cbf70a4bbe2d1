add_component(worker LIBRARIES paulimesh_forecast paulimesh_protocol paulimesh_storage)

# The messages between the members of an attempt may change with any edit of these components, so their version is
# derived from the sources.
set(digest_input "")
foreach(component accuracy base compiler engine net partition worker)
  file(GLOB_RECURSE digest_files ${PROJECT_SOURCE_DIR}/src/${component}/*.cc ${PROJECT_SOURCE_DIR}/src/${component}/*.h)
  list(FILTER digest_files EXCLUDE REGEX "_test\\.cc$")
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${digest_files})
  foreach(digest_file ${digest_files})
    file(SHA256 ${digest_file} file_digest)
    string(APPEND digest_input ${file_digest})
  endforeach()
endforeach()
string(SHA256 source_digest "${digest_input}")
set_source_files_properties(worker_daemon.cc PROPERTIES COMPILE_DEFINITIONS PAULIMESH_SOURCE_DIGEST="${source_digest}")
