#include "logging/control_characters.h"

#include <fmt/format.h>

namespace paulimesh {
namespace {

// Returns the length of the control character with which the UTF-8 `text` starts, or 0. Its last byte is its code
// point.
size_t get_control_length(std::string_view text) {
  const auto first = static_cast<unsigned char>(text[0]);
  if (first < 0x20 || first == 0x7f) return 1;
  return first == 0xc2 && text.size() > 1 && (static_cast<unsigned char>(text[1]) & 0xe0) == 0x80 ? 2 : 0;
}

std::string replace_control_characters(std::string_view text, std::string_view prefix, size_t min_length) {
  std::string escaped;
  escaped.reserve(text.size());
  for (size_t index = 0; index < text.size(); ++index) {
    if (const size_t length = get_control_length(text.substr(index)); length >= min_length) {
      index += length - 1;
      escaped += fmt::format("{}{:02x}", prefix, static_cast<unsigned char>(text[index]));
    } else {
      escaped += text[index];
    }
  }
  return escaped;
}

}  // namespace

bool has_control_character(std::string_view text) { return escape_control_characters(text) != text; }

std::string escape_control_characters(std::string_view text) { return replace_control_characters(text, "\\x", 1); }

std::string escape_c1_controls(std::string_view text) {
  return text.find('\xc2') == std::string_view::npos ? std::string(text) : replace_control_characters(text, "\\u00", 2);
}

}  // namespace paulimesh
