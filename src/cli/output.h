#pragma once

#include <string>
#include <string_view>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "logging/control_characters.h"

namespace paulimesh {

// Rows of cells; the first row is the header.
using Table = std::vector<std::vector<std::string>>;

// Returns whether output is JSON: if `has_json_flag` is set or standard output is not a terminal.
bool is_json_output(bool has_json_flag);

// Writes `text` to standard output and flushes it; see escape_c1_controls. Throws std::system_error, for example on a
// full disk.
void print_text(std::string_view text);
// The same without escapes, for binary data.
void print_bytes(std::string_view bytes);

// Writes `document` to standard output on one line. Numbers parse back to the same double.
void print_json(const nlohmann::ordered_json& document);

// Writes a result document as JSON or as tables (see is_json_output), and its error message to standard error.
void print_result(const nlohmann::ordered_json& document, bool has_json_flag);
// Prints the fields `warning` and `error` of a result, or of its header, to standard error.
void print_result_diagnostics(const nlohmann::ordered_json& document);

// Writes "paulimesh: `message`" to standard error.
void print_error(std::string_view message);

// Returns `table` with aligned columns and escaped control characters.
std::string format_table(const Table& table);

}  // namespace paulimesh
