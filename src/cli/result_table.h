#pragma once

#include <string>

#include <nlohmann/json_fwd.hpp>

namespace paulimesh {

class ResultWriter;

// Returns a result document as tables for a terminal.
std::string format_result(const nlohmann::ordered_json& document);

// Writes the same text to standard output, one of the `point_count` points at a time.
void print_result_tables(const ResultWriter& result);

}  // namespace paulimesh
