#include "coordinator/metadata/record_checksum.h"

#include <fmt/format.h>
#include <xxhash.h>
#include <zstd.h>

#include <climits>
#include <memory>

#include "coordinator/metadata/records.h"

namespace paulimesh {
namespace {

using namespace std::string_view_literals;

constexpr size_t kDigitCount = 16;

struct TrailerFormat {
  std::string_view prefix;
  std::string_view suffix;

  [[nodiscard]] size_t get_size() const { return prefix.size() + kDigitCount + suffix.size(); }
};

TrailerFormat get_trailer_format(std::string_view key) {
  // The magic number of a skippable frame, and kDigitCount as its size.
  if (key.starts_with(kBlobPrefix)) return {"\x5d\x2a\x4d\x18\x10\0\0\0"sv, ""};
  return {R"(,"record_checksum":")", R"("})"};
}

std::string format_trailer(std::string_view key, std::string_view body) {
  const TrailerFormat format = get_trailer_format(key);
  const uint64_t checksum = XXH3_64bits_withSeed(body.data(), body.size(), XXH3_64bits(key.data(), key.size()));
  return fmt::format("{}{:016x}{}", format.prefix, checksum, format.suffix);
}

// Whether the value has the digits of a matching checksum, although the text before them differs.
bool has_damaged_trailer(std::string_view key, std::string_view stored_value) {
  const TrailerFormat format = get_trailer_format(key);
  if (stored_value.size() <= format.get_size()) return false;
  const std::string trailer = format_trailer(key, stored_value.substr(0, stored_value.size() - format.get_size()));
  return stored_value.ends_with(std::string_view(trailer).substr(format.prefix.size()));
}

// A frame has a checksum of its contents.
bool is_zstd_frame(std::string_view bytes) {
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  if (!context) throw std::bad_alloc();
  std::string buffer(ZSTD_DStreamOutSize(), '\0');
  ZSTD_inBuffer input{bytes.data(), bytes.size(), 0};
  while (true) {
    ZSTD_outBuffer output{buffer.data(), buffer.size(), 0};
    const size_t status = ZSTD_decompressStream(context.get(), &output, &input);
    if (status == 0) return input.pos == input.size;
    if (ZSTD_isError(status) != 0 || (input.pos == input.size && output.pos < output.size)) return false;
  }
}

}  // namespace

std::string append_checksum(std::string_view key, std::string_view value) {
  if (!key.starts_with(kBlobPrefix)) value.remove_suffix(1);  // The closing brace.
  return std::string(value) + format_trailer(key, value);
}

bool has_checksum(std::string_view key, std::string_view stored_value) {
  const size_t trailer_size = get_trailer_format(key).get_size();
  return stored_value.size() > trailer_size &&
         stored_value.substr(stored_value.size() - trailer_size).starts_with(get_trailer_format(key).prefix);
}

bool is_intact_value(std::string_view key, std::string_view stored_value) {
  if (has_checksum(key, stored_value)) {
    const size_t body_size = stored_value.size() - get_trailer_format(key).get_size();
    return stored_value.substr(body_size) == format_trailer(key, stored_value.substr(0, body_size));
  }
  if (has_damaged_trailer(key, stored_value)) return false;
  if (key.starts_with(kBlobPrefix)) return is_zstd_frame(stored_value);
  // Before version 0.3.0 the transaction id was plain text.
  return key == kTransactionKey || nlohmann::json::accept(stored_value);
}

std::optional<std::string> find_original_key(std::string damaged_key, std::string_view stored_value) {
  for (char& character : damaged_key) {
    const char damaged_character = character;
    for (int bit = 0; bit < CHAR_BIT; ++bit) {
      character = static_cast<char>(damaged_character ^ (1 << bit));
      if (has_checksum(damaged_key, stored_value) && is_intact_value(damaged_key, stored_value)) return damaged_key;
    }
    character = damaged_character;
  }
  return std::nullopt;
}

}  // namespace paulimesh
