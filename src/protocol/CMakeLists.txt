find_package(Boost REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(spdlog REQUIRED)
add_component(protocol LIBRARIES Boost::headers OpenSSL::SSL nlohmann_json::nlohmann_json spdlog::spdlog)
