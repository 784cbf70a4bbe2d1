#include "job/byte_size.h"

#include <array>
#include <cctype>
#include <charconv>
#include <cmath>

#include <fmt/format.h>

namespace paulimesh {

std::optional<uint64_t> parse_byte_size(std::string_view text) {
  double size = 0;
  const auto [unit_start, error] = std::from_chars(text.begin(), text.end(), size);
  if (error != std::errc()) return std::nullopt;
  std::string unit;
  for (const char letter : std::string_view(unit_start, text.end())) {
    if (letter != ' ') unit += static_cast<char>(std::toupper(static_cast<unsigned char>(letter)));
  }
  if (!unit.empty() && unit != "B") {
    const size_t prefix_index = std::string_view("KMGT").find(unit[0]);
    const std::string suffix = unit.substr(1);
    if (prefix_index == std::string_view::npos || !(suffix.empty() || suffix == "IB" || suffix == "B")) {
      return std::nullopt;
    }
    size *= std::pow(suffix == "B" ? 1000 : 1024, prefix_index + 1);
  }
  return size >= 1 && size < 0x1p64 ? std::optional(static_cast<uint64_t>(size)) : std::nullopt;
}

std::string format_byte_size(uint64_t byte_count) {
  constexpr std::array kUnits = {"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  auto size = static_cast<double>(byte_count);
  size_t unit_index = 0;
  for (; size >= 1024; size /= 1024) ++unit_index;
  return fmt::format("{:.{}f} {}", size, unit_index == 0 ? 0 : 1, kUnits[unit_index]);
}

}  // namespace paulimesh
