#include "cli/argument_parsing.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <optional>

#include <fmt/format.h>

namespace paulimesh {
namespace {

template <typename Number>
std::optional<Number> parse_decimal_number(const std::string& argument) {
  const std::string text = CLI::detail::trim_copy(argument);
  const char* const end = text.data() + text.size();
  Number number{};
  const auto [rest, error] = std::from_chars(text.data() + (text.starts_with('+') ? 1 : 0), end, number);
  return error == std::errc() && rest == end ? std::optional(number) : std::nullopt;
}

// Rewrites `text` so that strtoll with base 0, which CLI11 uses, gives its decimal value. Returns an error or nothing.
std::string normalize_integer(std::string& text, bool is_signed) {
  std::optional<int64_t> integer = parse_decimal_number<int64_t>(text);
  if (const std::optional<double> number = parse_decimal_number<double>(text);
      !integer && number && std::abs(*number) < 0x1p63 && *number == std::trunc(*number)) {
    integer = static_cast<int64_t>(*number);
  }
  if (!integer || (*integer < 0 && !is_signed)) {
    return fmt::format("expected a {}decimal integer of at most 63 bits, got \"{}\"", is_signed ? "" : "non-negative ",
                       text);
  }
  text = std::to_string(*integer);
  return {};
}

std::string check_finite_number(const std::string& text) {
  const std::optional<double> number = parse_decimal_number<double>(text);
  return number && std::isfinite(*number) ? "" : fmt::format("expected a finite decimal number, got \"{}\"", text);
}

void add_number_validators(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    if (option->get_items_expected_max() == 0) continue;
    if (const bool is_signed = type_name.starts_with("INT"); is_signed || type_name.starts_with("UINT")) {
      option->transform(
          CLI::Validator([is_signed](std::string& text) { return normalize_integer(text, is_signed); }, ""));
    } else if (type_name.starts_with("FLOAT")) {
      option->check(check_finite_number, "");
    }
  }
  for (CLI::App* subcommand : command.get_subcommands(nullptr)) add_number_validators(*subcommand);
}

// Replaces `--name=`, whose value CLI11 takes from the next argument, by `--name` and an empty argument.
std::vector<std::string> split_empty_values(const CLI::App& app, const std::vector<std::string>& arguments) {
  std::vector<std::string> result;
  const CLI::App* command = &app;
  bool is_value = false;
  bool is_after_separator = false;
  for (const std::string& argument : arguments) {
    result.push_back(argument);
    if (std::exchange(is_value, false)) continue;
    is_after_separator = is_after_separator || argument == "--";
    if (is_after_separator) continue;
    if (!argument.starts_with("--")) {
      const auto matches = command->get_subcommands([&](const CLI::App* entry) { return entry->check_name(argument); });
      if (!matches.empty()) command = matches[0];
      continue;
    }
    const std::string name = argument.substr(0, argument.find('='));
    const CLI::Option* option = command->get_option_no_throw(name);
    if (option == nullptr || option->get_items_expected_max() == 0) continue;
    is_value = argument == name;
    if (argument == name + '=') {
      result.back() = name;
      result.emplace_back();
    }
  }
  return result;
}

}  // namespace

void parse_arguments(CLI::App& app, const std::vector<std::string>& arguments) {
  add_number_validators(app);
  std::vector<std::string> reversed_arguments = split_empty_values(app, arguments);
  std::ranges::reverse(reversed_arguments);
  app.parse(reversed_arguments);
}

}  // namespace paulimesh
