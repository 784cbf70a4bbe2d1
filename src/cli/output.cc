#include "cli/output.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <system_error>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/result_table.h"

namespace paulimesh {

bool is_json_output(bool has_json_flag) { return has_json_flag || isatty(STDOUT_FILENO) == 0; }

void print_text(std::string_view text) { print_bytes(escape_c1_controls(text)); }

void print_bytes(std::string_view bytes) {
  if (std::fwrite(bytes.data(), 1, bytes.size(), stdout) != bytes.size() || std::fflush(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
  }
}

void print_json(const nlohmann::ordered_json& document) {
  print_text(document.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace) + '\n');
}

void print_result(const nlohmann::ordered_json& document, bool has_json_flag) {
  if (is_json_output(has_json_flag)) {
    print_json(document);
  } else {
    print_text(format_result(document));
  }
  print_result_diagnostics(document);
}

void print_result_diagnostics(const nlohmann::ordered_json& document) {
  if (document.contains("warning")) print_error(document["warning"].get<std::string>());
  if (document.contains("error") && document["error"].contains("message")) {
    print_error(document["error"]["message"].get<std::string>());
  }
}

void print_error(std::string_view message) {
  std::string text = "paulimesh: ";
  for (size_t start = 0; start < message.size();) {
    const size_t end = std::min(message.find('\n', start), message.size());
    text += escape_control_characters(message.substr(start, end - start)) + '\n';
    start = end + 1;
  }
  std::fputs(text.c_str(), stderr);
}

std::string format_table(const Table& table) {
  Table rows = table;
  std::vector<size_t> widths;
  for (auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      row[column] = escape_control_characters(row[column]);
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const auto& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      text += column + 1 < row.size() ? fmt::format("{:<{}}  ", row[column], widths[column]) : row[column];
    }
    text += '\n';
  }
  return text;
}

}  // namespace paulimesh
