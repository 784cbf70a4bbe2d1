#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace paulimesh {

// Returns the file without its byte order mark; "-" is standard input.
// Throws InvalidInput if it is unreadable or exceeds kMaxInputBytes.
std::string read_input_file(const std::filesystem::path& path);

// Returns the name of an input file in messages.
std::string get_source_name(const std::filesystem::path& path);

// Throws InvalidInput if `byte_count` exceeds kMaxInputBytes.
void check_input_size(size_t byte_count, std::string_view source_name);

std::string_view remove_byte_order_mark(std::string_view text);

// Returns the beginning of `text` as a JSON string in ASCII, for use in messages.
std::string quote_text(std::string_view text);

// Returns whether `name` has at most kMaxNameBytes and no control characters.
bool is_valid_name(std::string_view name);

std::string_view trim_white_space(std::string_view text);

// Returns `text` in lowercase and without white space.
std::string normalize_keyword(std::string_view text);

constexpr bool is_white_space(char character) { return character == ' ' || (character >= '\t' && character <= '\r'); }

constexpr char convert_to_lowercase(char character) {
  return character >= 'A' && character <= 'Z' ? static_cast<char>(character - 'A' + 'a') : character;
}

}  // namespace paulimesh
