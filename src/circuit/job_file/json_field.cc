#include "circuit/job_file/json_field.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "circuit/job_file/json_syntax.h"
#include "circuit/model/job.h"
#include "circuit/model/text.h"

namespace paulimesh {
namespace {

// Upper bounds on what simdjson writes of its blocks.
struct WrittenBytes {
  uint64_t parser_bytes = 0;    // A copy of the text, and the offset of each token.
  uint64_t document_bytes = 0;  // The tape and the strings.
};

WrittenBytes count_written_bytes(std::string_view text) {
  constexpr uint64_t kTapeWordBytes = 8;
  constexpr uint64_t kStringOverheadBytes = 5;
  constexpr uint64_t kPaddingBytes = 16 << 10;
  uint64_t token_count = 0;
  uint64_t document_bytes = kPaddingBytes;
  bool is_in_scalar = false;
  for (size_t index = 0; index < text.size(); ++index) {
    const bool was_in_scalar = std::exchange(is_in_scalar, false);
    switch (text[index]) {
      case ' ':
      case '\t':
      case '\n':
      case '\r':
        continue;
      case ',':
      case ':':
        break;
      case '[':
      case ']':
      case '{':
      case '}':
        document_bytes += kTapeWordBytes;
        break;
      case '"': {
        const size_t start_index = ++index;
        while (index < text.size() && text[index] != '"') index += text[index] == '\\' ? 2 : 1;
        document_bytes += kTapeWordBytes + kStringOverheadBytes + index - start_index;
        break;
      }
      default:
        is_in_scalar = true;
        if (was_in_scalar) continue;
        document_bytes += 2 * kTapeWordBytes;
    }
    ++token_count;
  }
  return {kPaddingBytes + text.size() + token_count * sizeof(uint32_t), document_bytes};
}

// simdjson's size() saturates at 2^24 - 1.
size_t count_elements(simdjson::dom::array array) {
  constexpr size_t kSaturatedSize = 0xFFFFFF;
  if (array.size() < kSaturatedSize) return array.size();
  return static_cast<size_t>(std::distance(array.begin(), array.end()));
}

}  // namespace

simdjson::dom::element JsonDocument::Storage::parse_text(std::string_view text, std::string_view source_name) {
  check_input_size(text.size(), source_name);
  text = remove_byte_order_mark(text);
  const WrittenBytes written = count_written_bytes(text);
  simdjson::dom::element root;
  simdjson::error_code error = simdjson::SUCCESS;
  {
    charge.emplace(written.document_bytes);
    const HeapCharge parser_charge(written.parser_bytes);
    const UnmeteredScope unmetered_scope;
    simdjson::dom::parser parser;
    error = parser.allocate(text.size(), kMaxJsonDepth + 1);
    if (error == simdjson::SUCCESS) error = parser.parse_into_document(document, text.data(), text.size()).get(root);
  }
  if (error == simdjson::MEMALLOC) throw std::bad_alloc();
  if (error != simdjson::SUCCESS) {
    throw InvalidInput(
        fmt::format("{}: {}", source_name, find_json_syntax_error(text).value_or(simdjson::error_message(error))));
  }
  return root;
}

JsonDocument::Storage::~Storage() {
  const UnmeteredScope unmetered_scope;
  document = simdjson::dom::document();
}

JsonDocument::JsonDocument(std::string_view text, std::string_view source_name)
    : root_(storage_.parse_text(text, source_name), source_name) {}

void JsonField::throw_error(std::string_view message) const {
  throw InvalidInput(fmt::format("{}: {}", format_location(), message));
}

void JsonField::throw_unexpected(std::string_view expectation) const {
  throw_error(fmt::format("expected {}, got {}", expectation, format_value()));
}

std::string JsonField::format_location() const {
  std::string path;
  const JsonField* field = this;
  for (; field->parent_ != nullptr; field = field->parent_) {
    path.insert(0, field->index_ == kNoIndex ? format_member_path(field->key_) : fmt::format("[{}]", field->index_));
  }
  if (path.empty()) return std::string(field->key_);
  return fmt::format("{}: {}", field->key_, path.substr(path.starts_with('.') ? 1 : 0));
}

std::string JsonField::format_value() const {
  if (is_string()) return quote_text(get_string());
  if (element_.type() == simdjson::dom::element_type::DOUBLE) return fmt::to_string(element_.get_double().value());
  constexpr size_t kMaxFormattedBytes = 80;
  std::string text = format_json();
  const bool is_ascii = std::ranges::all_of(text, [](char character) { return character >= ' ' && character <= '~'; });
  if (text.size() <= kMaxFormattedBytes && is_ascii) return text;
  return is_array() ? fmt::format("an array of {} elements", count_elements(get_array())) : "an object";
}

bool JsonField::get_boolean() const {
  bool value = false;
  if (element_.get(value) != simdjson::SUCCESS) throw_unexpected("true or false");
  return value;
}

double JsonField::get_number(double minimum, double maximum) const {
  double value = 0;
  if (element_.get(value) != simdjson::SUCCESS) throw_unexpected("a number");
  if (value < minimum || value > maximum) throw_unexpected(fmt::format("a number from {} to {}", minimum, maximum));
  return value;
}

double JsonField::get_probability(double maximum) const {
  double value = 0;
  const bool is_near_range = element_.get(value) == simdjson::SUCCESS && value >= -kInputRoundingTolerance &&
                             value <= maximum + kInputRoundingTolerance;
  return is_near_range ? std::clamp(value, 0.0, maximum) : get_number(0, maximum);
}

int64_t JsonField::get_int64(int64_t minimum, int64_t maximum) const {
  constexpr double kIntegerLimit = 0x1p63;
  int64_t value = 0;
  bool is_integer = element_.get(value) == simdjson::SUCCESS;
  if (double number = 0; !is_integer && element_.get(number) == simdjson::SUCCESS) {
    is_integer = std::abs(number) < kIntegerLimit && number == std::trunc(number);
    if (is_integer) value = static_cast<int64_t>(number);
  }
  if (!is_integer || value < minimum || value > maximum) {
    throw_unexpected(fmt::format("an integer from {} to {}", minimum, maximum));
  }
  return value;
}

std::string_view JsonField::get_string() const {
  std::string_view value;
  if (element_.get(value) != simdjson::SUCCESS) throw_unexpected("a string");
  return value;
}

std::string JsonField::get_name() const {
  const std::string_view name = get_string();
  if (!is_valid_name(name)) {
    throw_unexpected(fmt::format("a name of at most {} bytes without control characters", kMaxNameBytes));
  }
  return std::string(name);
}

std::string_view JsonField::get_keyword(std::initializer_list<std::string_view> keywords) const {
  const auto* keyword = std::ranges::find(keywords, is_string() ? normalize_keyword(get_string()) : "");
  if (keyword == keywords.end()) throw_unexpected(fmt::format("one of \"{}\"", fmt::join(keywords, "\", \"")));
  return *keyword;
}

size_t JsonField::check_array(size_t minimum_count, size_t maximum_count) const {
  const size_t count = count_elements(get_array());
  if (count < minimum_count || count > maximum_count) {
    throw_unexpected(minimum_count == maximum_count
                         ? fmt::format("an array of length {}", minimum_count)
                         : fmt::format("an array of {} to {} elements", minimum_count, maximum_count));
  }
  return count;
}

void JsonField::check_object(std::initializer_list<std::string_view> allowed_keys) const {
  uint64_t seen_keys = 0;
  visit_members([&](std::string_view key, const JsonField& member) {
    const auto* allowed_key = std::ranges::find(allowed_keys, key);
    if (allowed_key == allowed_keys.end()) {
      member.throw_error(fmt::format("unknown field with value {}; the fields here are {}", member.format_value(),
                                     fmt::join(allowed_keys, ", ")));
    }
    const uint64_t key_bit = uint64_t{1} << (allowed_key - allowed_keys.begin());
    if ((seen_keys & key_bit) != 0) member.throw_error("duplicate field with value " + member.format_value());
    seen_keys |= key_bit;
  });
}

std::string_view JsonField::select_key(std::initializer_list<std::string_view> keys) const {
  std::string_view selected_key;
  visit_members([&](std::string_view key, const JsonField& member) {
    if (key == selected_key || std::ranges::find(keys, key) == keys.end()) return;
    if (!selected_key.empty()) {
      member.throw_error(fmt::format("cannot be combined with \"{}\", got {}", selected_key, member.format_value()));
    }
    selected_key = key;
  });
  if (selected_key.empty()) {
    throw_unexpected(fmt::format("an object with one of the fields \"{}\"", fmt::join(keys, "\", \"")));
  }
  return selected_key;
}

std::optional<JsonField> JsonField::find_member(std::string_view key) const& {
  for (const auto [member_key, value] : get_object()) {
    if (member_key == key) return JsonField(value, this, member_key, kNoIndex);
  }
  return std::nullopt;
}

JsonField JsonField::get_member(std::string_view key) const& {
  const std::optional<JsonField> member = find_member(key);
  if (!member) throw_error(fmt::format("missing field \"{}\"", key));
  return *member;
}

std::pair<JsonField, JsonField> JsonField::get_pair() const& {
  check_array(2, 2);
  return {JsonField(element_.at(0).value(), this, {}, 0), JsonField(element_.at(1).value(), this, {}, 1)};
}

simdjson::dom::array JsonField::get_array() const {
  simdjson::dom::array array;
  if (element_.get(array) != simdjson::SUCCESS) throw_unexpected("an array");
  return array;
}

simdjson::dom::object JsonField::get_object() const {
  simdjson::dom::object object;
  if (element_.get(object) != simdjson::SUCCESS) throw_unexpected("an object");
  return object;
}

}  // namespace paulimesh
