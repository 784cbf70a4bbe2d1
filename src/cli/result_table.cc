#include "cli/result_table.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/byte_size.h"
#include "cli/output.h"

namespace paulimesh {
namespace {

using Json = nlohmann::ordered_json;

std::string format_value(const Json& value) { return fmt::format("{: .10f}", value.get<double>()); }

std::string format_percentage(const Json& fraction) { return fmt::format("{:.4f}%", 100 * fraction.get<double>()); }

std::string format_state_header(std::string_view quantity, size_t state, size_t state_count) {
  return state_count == 1 ? fmt::format(" {}", quantity) : fmt::format(" {} (state {})", quantity, state);
}

// Returns the observable's name and the first parameter values, each preceded by a comma.
std::string format_selection(const Json& point) {
  constexpr size_t kMaxParameterCount = 6;
  const auto observable = point.at("observable").get<std::string>();
  std::string text = observable.empty() ? "" : ", observable " + observable;
  size_t parameter_count = 0;
  for (const auto& [name, value] : point.at("parameters").items()) {
    if (parameter_count++ == kMaxParameterCount) {
      text += ", ...";
      break;
    }
    text += fmt::format(", {} = {:.6g}", name, value.get<double>());
  }
  return escape_control_characters(text);
}

std::string format_steps(const Json& point) {
  const Json& values = point.at("values");
  Table table = {{"step"}};
  for (size_t state = 0; state < values.size(); ++state) {
    table[0].push_back(format_state_header("value", state, values.size()));
  }
  table[0].insert(table[0].end(), {"retained", "terms"});
  for (size_t index = 0; index < point.at("steps").size(); ++index) {
    const Json& step = point["steps"][index];
    auto& row = table.emplace_back(1, std::to_string(index + 1));
    for (const Json& state_values : values) row.push_back(format_value(state_values.at(index)));
    row.insert(row.end(), {format_percentage(step.at("retained_fraction")), step.at("term_count").dump()});
  }
  return format_table(table);
}

std::string format_gradients(const Json& gradients) {
  Table table = {{"parameter"}};
  for (const auto& entry : gradients[0].items()) table.push_back({entry.key()});
  for (size_t state = 0; state < gradients.size(); ++state) {
    table[0].push_back(format_state_header("gradient", state, gradients.size()));
    size_t row_index = 1;
    for (const Json& derivative : gradients[state]) table.at(row_index++).push_back(format_value(derivative));
  }
  return format_table(table);
}

std::string format_point(const Json& point, size_t index) {
  std::string text = fmt::format("Point {}{}, cutoff {}{}\n", index, format_selection(point),
                                 point.at("cutoff").get<double>(), point.at("finished") ? "" : " (not finished)");
  if (!point.at("steps").empty()) text += format_steps(point);
  if (point.contains("gradients") && !point["gradients"].empty()) text += '\n' + format_gradients(point["gradients"]);
  return text;
}

std::string format_convergence(const Json& convergence, const Json& points) {
  Table table = {{"step"}};
  for (const Json& cutoff : convergence.at("cutoffs")) {
    table[0].insert(table[0].end(), {fmt::format(" cutoff {}", cutoff.get<double>()), "retained"});
  }
  table[0].emplace_back("spread");
  for (const Json& step : convergence.at("steps")) {
    std::vector<std::string> row = {std::to_string(table.size())};
    for (size_t index = 0; index < step.at("values").size(); ++index) {
      row.push_back(format_value(step["values"][index]));
      row.push_back(format_percentage(step.at("retained_fractions").at(index)));
    }
    row.push_back(fmt::format("{:.1e}", step.at("spread").get<double>()));
    table.push_back(std::move(row));
  }
  const auto last_step = convergence.at("last_agreeing_step").get<uint64_t>();
  const auto tolerance = convergence.at("tolerance").get<double>();
  const std::string summary = last_step == 0
                                  ? fmt::format("The cutoffs do not agree within {} at step 1.", tolerance)
                                  : fmt::format("The cutoffs agree within {} up to step {}.", tolerance, last_step);
  return fmt::format("Convergence for state {}{}\n{}{} {}\n", convergence.at("initial_state").get<size_t>(),
                     format_selection(points.at(convergence.at("points").at(0).get<size_t>())), format_table(table),
                     summary, convergence.at("note").get<std::string>());
}

}  // namespace

std::string format_result(const Json& document) {
  std::string text;
  const Json points = document.value("points", Json::array());
  for (size_t index = 0; index < points.size(); ++index) text += format_point(points[index], index) + '\n';
  for (const Json& table : document.value("convergence", Json::array())) {
    text += format_convergence(table, points) + '\n';
  }
  const std::string name = escape_control_characters(document.value("name", ""));
  text += fmt::format("{}: {}", name.empty() ? "job" : name, document.at("state").get<std::string>());
  if (document.contains("statistics")) {
    const Json& statistics = document["statistics"];
    text += fmt::format(", {:.2f} s, peak {} terms, {}", statistics.at("seconds").get<double>(),
                        statistics.at("peak_term_count").get<uint64_t>(),
                        format_byte_size(statistics.at("peak_memory_bytes").get<uint64_t>()));
  }
  return text + '\n';
}

}  // namespace paulimesh
