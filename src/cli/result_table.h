#pragma once

#include <string>

#include <nlohmann/json_fwd.hpp>

namespace paulimesh {

// Returns a result document as tables for a terminal.
std::string format_result(const nlohmann::ordered_json& document);

}  // namespace paulimesh
