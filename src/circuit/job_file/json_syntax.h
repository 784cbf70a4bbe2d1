#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace paulimesh {

// Describes the first syntax error in `text` with its field path, line and column, which simdjson does not report.
std::optional<std::string> find_json_syntax_error(std::string_view text);

// Returns the component of a field path for an object member: .key, or ["key"] if the key is not an identifier.
std::string format_member_path(std::string_view key);

}  // namespace paulimesh
