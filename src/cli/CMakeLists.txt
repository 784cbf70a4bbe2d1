add_component(cli LIBRARIES
  paulimesh_client
  paulimesh_api
  paulimesh_forecast
  paulimesh_worker
  paulimesh_launcher
)
add_executable(paulimesh main.cc)
target_link_libraries(paulimesh PRIVATE paulimesh_cli)
target_compile_definitions(paulimesh PRIVATE PAULIMESH_VERSION="${PROJECT_VERSION}")
