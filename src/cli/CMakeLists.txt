add_component(cli LIBRARIES
  paulimesh_job
  paulimesh_worker
)
add_executable(paulimesh main.cc)
target_link_libraries(paulimesh PRIVATE paulimesh_cli)
target_compile_definitions(paulimesh PRIVATE PAULIMESH_VERSION="${PROJECT_VERSION}")
