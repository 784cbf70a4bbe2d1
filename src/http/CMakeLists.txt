find_package(Boost REQUIRED)
find_package(OpenSSL REQUIRED)
add_component(http LIBRARIES paulimesh_base Boost::headers OpenSSL::SSL nlohmann_json::nlohmann_json)
if(PAULIMESH_SANITIZERS MATCHES thread)
  # ThreadSanitizer ignores the fences that Asio puts around handlers, and GCC warns about each.
  target_compile_definitions(paulimesh_http PUBLIC BOOST_ASIO_DISABLE_FENCED_BLOCK)
endif()
if(PAULIMESH_SANITIZERS MATCHES address)
  # GCC 12 gives false warnings of this kind inside the instrumented <regex>.
  set_source_files_properties(cluster_config.cc PROPERTIES COMPILE_OPTIONS -Wno-maybe-uninitialized)
endif()
