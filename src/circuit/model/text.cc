#include "circuit/model/text.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>
#include <system_error>

#include "circuit/model/input_limits.h"
#include "circuit/model/job.h"

namespace paulimesh {

std::string get_source_name(const std::filesystem::path& path) {
  return path == "-" ? "standard input" : path.native();
}

std::string read_input_file(const std::filesystem::path& path) {
  const std::string source_name = get_source_name(path);
  std::string text;
  std::ifstream file;
  if (path != "-") {
    std::error_code size_error;
    // A pipe has no size, and is checked as it is read.
    if (const auto byte_count = std::filesystem::file_size(path, size_error); !size_error) {
      check_input_size(byte_count, source_name);
      text.reserve(byte_count);
    }
    file.open(path, std::ios::binary);
  }
  std::istream& stream = path == "-" ? std::cin : file;
  std::array<char, 1 << 16> buffer{};
  while (stream) {
    stream.read(buffer.data(), buffer.size());
    text.append(buffer.data(), static_cast<size_t>(stream.gcount()));
    check_input_size(text.size(), source_name);
  }
  if (!stream.eof()) {
    throw InvalidInput(
        fmt::format("{}: cannot read the file: {}", source_name, std::generic_category().message(errno)));
  }
  text.erase(0, text.size() - remove_byte_order_mark(text).size());
  return text;
}

void check_input_size(size_t byte_count, std::string_view source_name) {
  if (byte_count > kMaxInputBytes) {
    throw InvalidInput(fmt::format("{}: the input exceeds the limit of {} MiB", source_name, kMaxInputBytes >> 20));
  }
}

std::string_view remove_byte_order_mark(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  return text.starts_with(kByteOrderMark) ? text.substr(kByteOrderMark.size()) : text;
}

std::string quote_text(std::string_view text) {
  constexpr size_t kMaxQuotedBytes = 80;
  const nlohmann::json prefix = text.substr(0, kMaxQuotedBytes);
  return prefix.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace) +
         (text.size() > kMaxQuotedBytes ? "..." : "");
}

bool is_valid_name(std::string_view name) {
  const auto is_control = [](unsigned char character) { return character < 0x20 || character == 0x7F; };
  return name.size() <= kMaxNameBytes && std::ranges::none_of(name, is_control);
}

std::string_view trim_white_space(std::string_view text) {
  while (!text.empty() && is_white_space(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_white_space(text.back())) text.remove_suffix(1);
  return text;
}

std::string normalize_keyword(std::string_view text) {
  std::string keyword;
  for (const char character : text) {
    if (!is_white_space(character)) keyword += convert_to_lowercase(character);
  }
  return keyword;
}

}  // namespace paulimesh
