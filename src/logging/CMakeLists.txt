find_package(spdlog REQUIRED)
add_component(logging LIBRARIES nlohmann_json::nlohmann_json spdlog::spdlog)
