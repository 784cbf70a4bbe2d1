find_package(spdlog REQUIRED)
# ThreadSanitizer cannot see the synchronization of the queue inside the compiled library.
add_component(logging LIBRARIES paulimesh_base nlohmann_json::nlohmann_json spdlog::spdlog_header_only)
