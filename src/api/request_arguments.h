#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace paulimesh {

// The named values of a request's query and JSON body. Methods throw InvalidInput.
class RequestArguments {
 public:
  // Both reject a name that is not in `known_names`.
  void add_query(std::string_view query, const std::vector<std::string_view>& known_names);
  void add_json_body(const std::string& body, const std::vector<std::string_view>& known_names);

  [[nodiscard]] std::optional<std::string> find_text(const std::string& name) const;
  [[nodiscard]] std::optional<int64_t> find_integer(const std::string& name, int64_t minimum, int64_t maximum) const;
  [[nodiscard]] int64_t get_integer(const std::string& name, int64_t minimum, int64_t maximum) const;
  [[nodiscard]] std::optional<double> find_number(const std::string& name) const;
  // These return 0 and false for a missing value.
  [[nodiscard]] double get_number(const std::string& name) const;
  [[nodiscard]] bool get_flag(const std::string& name) const;

 private:
  [[nodiscard]] std::optional<std::string> find_value(const std::string& name, bool expects_string) const;
  void add_value(const std::string& name, std::string value, const std::vector<std::string_view>& known_names);

  std::map<std::string, std::string> values_;
  std::map<std::string, bool> is_json_string_;  // For the body's values; a query's have no type.
};

// Replaces each %XX. Throws InvalidInput.
std::string decode_percent_escapes(std::string_view text);

}  // namespace paulimesh
