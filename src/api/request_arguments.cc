#include "api/request_arguments.h"

#include <algorithm>
#include <charconv>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "circuit/model/job.h"

namespace paulimesh {
namespace {

template <typename Number, typename... Base>
std::optional<Number> parse_number(std::string_view text, Base... base) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base...);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

}  // namespace

std::string decode_percent_escapes(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      decoded += text[index];
      continue;
    }
    const auto byte = parse_number<uint8_t>(text.substr(index + 1, 2), 16);
    if (!byte || index + 2 >= text.size()) throw InvalidInput(fmt::format("invalid percent escape in '{}'", text));
    decoded += static_cast<char>(*byte);
    index += 2;
  }
  return decoded;
}

void RequestArguments::add_value(const std::string& name, std::string value,
                                 const std::vector<std::string_view>& known_names) {
  if (std::ranges::count(known_names, name) == 0) {
    throw InvalidInput(fmt::format("unknown argument '{}'; this route takes [{}]", name, fmt::join(known_names, ", ")));
  }
  if (!values_.emplace(name, std::move(value)).second) throw InvalidInput(fmt::format("{}: given twice", name));
}

void RequestArguments::add_query(std::string_view query, const std::vector<std::string_view>& known_names) {
  while (!query.empty()) {
    std::string item(query.substr(0, query.find('&')));
    query.remove_prefix(std::min(query.size(), item.size() + 1));
    if (item.empty()) continue;
    std::ranges::replace(item, '+', ' ');
    const size_t name_size = std::min(item.find('='), item.size());
    add_value(decode_percent_escapes(item.substr(0, name_size)),
              decode_percent_escapes(item.substr(std::min(name_size + 1, item.size()))), known_names);
  }
}

void RequestArguments::add_json_body(const std::string& body, const std::vector<std::string_view>& known_names) {
  if (body.empty()) return;
  const nlohmann::json object = nlohmann::json::parse(body, nullptr, false);
  if (!object.is_object()) throw InvalidInput("the request body is not a JSON object");
  for (const auto& [name, value] : object.items()) {
    if (value.is_structured())
      throw InvalidInput(fmt::format("{}: expected a single value, got an {}", name, value.type_name()));
    is_json_string_[name] = value.is_string();
    if (value.is_null() && std::ranges::count(known_names, name) != 0) continue;
    add_value(name, value.is_string() ? value.get<std::string>() : value.dump(), known_names);
  }
}

std::optional<std::string> RequestArguments::find_value(const std::string& name, bool expects_string) const {
  const auto value = values_.find(name);
  if (value == values_.end()) return std::nullopt;
  if (const auto type = is_json_string_.find(name); type != is_json_string_.end() && type->second != expects_string) {
    throw InvalidInput(
        fmt::format("{}: '{}' must {}be a JSON string", name, value->second, expects_string ? "" : "not "));
  }
  return value->second;
}

std::optional<std::string> RequestArguments::find_text(const std::string& name) const { return find_value(name, true); }

std::optional<int64_t> RequestArguments::find_integer(const std::string& name, int64_t minimum, int64_t maximum) const {
  return values_.contains(name) ? std::optional(get_integer(name, minimum, maximum)) : std::nullopt;
}

int64_t RequestArguments::get_integer(const std::string& name, int64_t minimum, int64_t maximum) const {
  const std::string text = find_value(name, false).value_or("");
  const auto integer = parse_number<int64_t>(text);
  if (!integer || *integer < minimum || *integer > maximum) {
    throw InvalidInput(fmt::format("{}: expected an integer from {} to {}, got '{}'", name, minimum, maximum, text));
  }
  return *integer;
}

std::optional<double> RequestArguments::find_number(const std::string& name) const {
  return values_.contains(name) ? std::optional(get_number(name)) : std::nullopt;
}

double RequestArguments::get_number(const std::string& name) const {
  const std::string text = find_value(name, false).value_or("0");
  const auto number = parse_number<double>(text);
  if (!number || !(*number >= 0))
    throw InvalidInput(fmt::format("{}: expected a number of at least 0, got '{}'", name, text));
  return *number;
}

bool RequestArguments::get_flag(const std::string& name) const {
  const std::string text = find_value(name, false).value_or("false");
  if (text != "true" && text != "false")
    throw InvalidInput(fmt::format("{}: expected true or false, got '{}'", name, text));
  return text == "true";
}

}  // namespace paulimesh
