#pragma once

#include <optional>
#include <string>
#include <string_view>

#include <nlohmann/json.hpp>

// An empty optional is null.
template <typename Value>
struct nlohmann::adl_serializer<std::optional<Value>> {
  template <typename Json>
  static void to_json(Json& json, const std::optional<Value>& value) {
    json = value ? Json(*value) : Json();
  }
  template <typename Json>
  static void from_json(const Json& json, std::optional<Value>& value) {
    value = json.is_null() ? std::nullopt : std::optional(json.template get<Value>());
  }
};

namespace paulimesh {

// Replaces invalid UTF-8, which an error message may quote, instead of throwing.
inline std::string dump_json(const nlohmann::json& json) {
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

// Takes linear time, whereas ordered_json::parse searches an object for each of its keys. So it keeps a repeated key.
// Returns a discarded value for invalid text.
nlohmann::ordered_json parse_ordered_json(std::string_view text);

}  // namespace paulimesh
