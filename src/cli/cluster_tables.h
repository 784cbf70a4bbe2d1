#pragma once

#include <string>

#include <nlohmann/json_fwd.hpp>

namespace paulimesh {

// Each function formats a response of the API for a terminal.
std::string format_job_status(const nlohmann::ordered_json& status);
std::string format_job_list(const nlohmann::ordered_json& response);
std::string format_cluster(const nlohmann::ordered_json& response);
std::string format_token_list(const nlohmann::ordered_json& response);

// Writes `response` as JSON or through `format_text` (see is_json_output).
void print_response(const nlohmann::ordered_json& response, bool has_json_flag,
                    std::string (*format_text)(const nlohmann::ordered_json&));

}  // namespace paulimesh
