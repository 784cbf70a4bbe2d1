find_package(simdjson REQUIRED)
find_package(pegtl REQUIRED)
add_component(circuit LIBRARIES paulimesh_pauli simdjson::simdjson nlohmann_json::nlohmann_json taocpp::pegtl)
