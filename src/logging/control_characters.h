#pragma once

// Unicode's control characters, which can drive a terminal: U+0000 to U+001F, and U+007F to U+009F.

#include <string>
#include <string_view>

namespace paulimesh {

bool has_control_character(std::string_view text);

// Replaces each control character with \xNN.
std::string escape_control_characters(std::string_view text);

// Replaces U+0080 to U+009F, which a JSON string may contain as they are, with \u00NN.
std::string escape_c1_controls(std::string_view text);

}  // namespace paulimesh
