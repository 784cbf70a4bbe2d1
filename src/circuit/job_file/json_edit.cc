#include "circuit/job_file/json_edit.h"

#include <fmt/format.h>
#include <simdjson.h>

#include "circuit/model/text.h"

namespace paulimesh {
namespace {

constexpr const char* kJsonSpaces = " \t\r\n";

// Offsets in a text; 0 if the object or its member is missing.
struct MemberLocation {
  size_t object_offset = 0;
  size_t start = 0;
  size_t end = 0;
};

MemberLocation locate_member(std::string_view text, std::string_view object_key, std::string_view key) {
  const simdjson::padded_string padded_text(text);
  simdjson::ondemand::parser parser;
  simdjson::ondemand::document document = parser.iterate(padded_text);
  for (simdjson::ondemand::field outer : document.get_object()) {
    if (outer.unescaped_key().value() != object_key) continue;
    const size_t object_offset = outer.value().raw_json_token().data() - padded_text.data();
    for (simdjson::ondemand::field inner : outer.value().get_object()) {
      const size_t start = inner.key().raw() - 1 - padded_text.data();
      if (inner.unescaped_key().value() != key) continue;
      const std::string_view token = inner.value().raw_json_token();
      const size_t end = token.data() + token.size() - padded_text.data();
      return {object_offset, start, end};
    }
    return {object_offset};
  }
  return {};
}

std::string insert_first_member(std::string_view text, size_t object_offset, std::string_view member) {
  const std::string_view rest = text.substr(object_offset + 1);
  const bool is_empty = rest[rest.find_first_not_of(kJsonSpaces)] == '}';
  return fmt::format("{}{}{}{}", text.substr(0, object_offset + 1), member, is_empty ? "" : ",", rest);
}

}  // namespace

bool has_json_member(std::string_view text, std::string_view key) {
  const simdjson::padded_string padded_text(remove_byte_order_mark(text));
  simdjson::ondemand::parser parser;
  simdjson::ondemand::document document = parser.iterate(padded_text);
  for (simdjson::ondemand::field member : document.get_object()) {
    if (member.unescaped_key().value() == key) return true;
  }
  return false;
}

std::string set_json_member(std::string_view text, std::string_view object_key, std::string_view key,
                            std::string_view value_json, std::string_view new_key) {
  text = remove_byte_order_mark(text);
  const std::string member = fmt::format("\"{}\":{}", new_key.empty() ? key : new_key, value_json);
  const auto [object_offset, start, end] = locate_member(text, object_key, key);
  if (end > 0) return fmt::format("{}{}{}", text.substr(0, start), member, text.substr(end));
  if (object_offset > 0) return insert_first_member(text, object_offset, member);
  return insert_first_member(text, text.find('{'), fmt::format("\"{}\":{{{}}}", object_key, member));
}

std::string remove_json_member(std::string_view text, std::string_view object_key, std::string_view key) {
  text = remove_byte_order_mark(text);
  auto [object_offset, start, end] = locate_member(text, object_key, key);
  if (end == 0) return std::string(text);
  if (const size_t next = text.find_first_not_of(kJsonSpaces, end); text[next] == ',') {
    end = next + 1;
  } else if (const size_t previous = text.find_last_not_of(kJsonSpaces, start - 1); text[previous] == ',') {
    start = previous;
  }
  return fmt::format("{}{}", text.substr(0, start), text.substr(end));
}

}  // namespace paulimesh
