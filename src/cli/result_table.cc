#include "cli/result_table.h"

#include <algorithm>
#include <cmath>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/output.h"
#include "job/byte_size.h"
#include "job/result_writer.h"
#include "logging/json_text.h"

namespace paulimesh {
namespace {

using Json = nlohmann::ordered_json;

constexpr double kRoundingNormSquared = 1e-24;  // A smaller truncated share of the squared norm is rounding error.

// Gives at least seven significant digits, whatever the unit of the observable or parameter.
std::string format_value(const Json& value) {
  const auto number = value.get<double>();
  const bool is_fixed = number == 0 || (std::abs(number) >= 1e-4 && std::abs(number) < 1e7);
  return is_fixed ? fmt::format("{: .10f}", number) : fmt::format("{: .6e}", number);
}

std::string format_error(const Json& error) { return fmt::format(" {:.1e}", error.get<double>()); }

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

// A field of a point that is indexed by state.
struct StateColumn {
  const char* key;
  const char* title;
  std::string (*format_cell)(const Json&);
};

template <typename Visitor>
void visit_state_columns(const Json& point, std::initializer_list<StateColumn> columns, const Visitor& visit) {
  const size_t state_count = point.at("values").size();
  for (size_t state = 0; state < state_count; ++state) {
    for (const StateColumn& column : columns) {
      if (!point.contains(column.key) || state >= point[column.key].size()) continue;
      visit(format_state_header(column.title, state, state_count), point[column.key][state], column.format_cell);
    }
  }
}

// Returns the repetition of the first value of a point.
uint64_t get_first_repetition(const Json& header, size_t point_index) {
  const auto repetitions = header.find("output_repetitions");
  return repetitions == header.end() ? 1 : repetitions->at(point_index % repetitions->size()).get<uint64_t>();
}

// A point that does not start at repetition 1 has a single value.
std::string describe_steps(uint64_t first_repetition, uint64_t count) {
  return first_repetition == 1 ? fmt::format("up to step {}", count) : fmt::format("at step {}", first_repetition);
}

// With `accuracy`, coarser levels give the values after the last entry of `steps`.
size_t count_rows(const Json& point) {
  if (!point.contains("stop_reason")) return point.at("steps").size();
  const Json& values = point.at("values").at(0);
  return std::count_if(values.begin(), values.end(), [](const Json& value) { return !value.is_null(); });
}

std::string format_steps(const Json& point, uint64_t first_repetition) {
  const Json& steps = point.at("steps");
  Table table = {{"step"}};
  const size_t row_count = count_rows(point);
  for (size_t index = 0; index < row_count; ++index) table.push_back({std::to_string(first_repetition + index)});
  visit_state_columns(
      point,
      {{"estimates", "estimate", format_value},
       {"errors", "error", format_error},
       {"trotter_errors", "Trotter error", format_error},
       point.contains("uncorrected_values") ? StateColumn{"uncorrected_values", "uncorrected", format_value}
                                            : StateColumn{"values", "value", format_value},
       {"imaginary_values", "imaginary", format_value}},
      [&](const std::string& title, const Json& cells, const auto& format_cell) {
        table[0].push_back(title);
        for (size_t index = 0; index < row_count; ++index) {
          const bool has_cell = index < cells.size() && !cells[index].is_null();
          table[index + 1].push_back(has_cell ? format_cell(cells[index]) : " -");
        }
      });
  table[0].insert(table[0].end(), {"retained", "terms"});
  for (size_t index = 0; index < row_count; ++index) {
    const bool has_step = index < steps.size();
    table[index + 1].push_back(has_step ? format_percentage(steps[index].at("retained_fraction")) : "-");
    table[index + 1].push_back(has_step ? steps[index].at("term_count").dump() : "-");
  }
  return format_table(table);
}

std::string format_gradients(const Json& point) {
  Table table = {{"parameter"}};
  for (const auto& entry : point["gradients"][0].items()) table.push_back({entry.key()});
  visit_state_columns(point, {{"gradients", "gradient", format_value}, {"gradient_errors", "error", format_error}},
                      [&](const std::string& title, const Json& cells, const auto& format_cell) {
                        table[0].push_back(title);
                        size_t row_index = 1;
                        for (const Json& cell : cells) table.at(row_index++).push_back(format_cell(cell));
                      });
  return format_table(table);
}

std::string describe_trust(const Json& point, const Json& header, uint64_t first_repetition) {
  if (!point.contains("trusted_repetitions")) return "";
  std::string text;
  const Json& counts = point["trusted_repetitions"];
  for (size_t state = 0; state < counts.size(); ++state) {
    const auto count = counts[state].get<size_t>();
    const std::string subject = counts.size() == 1 ? "The error" : fmt::format("The error for state {}", state);
    const auto tolerance = header.at("tolerance").get<double>();
    text += count == 0
                ? fmt::format("{} is not within {} at step {}.\n", subject, tolerance, first_repetition)
                : fmt::format("{} is within {} {}.\n", subject, tolerance, describe_steps(first_repetition, count));
  }
  const Json reason = point.value("stop_reason", Json());
  if (reason == "max_terms" || reason == "max_work") {
    const char* subject =
        point.contains("gradients") ? "Smaller errors of the values and derivatives" : "Further steps";
    text += fmt::format("{} need a higher accuracy.{}.\n", subject, reason.get<std::string>());
  } else if (reason == "no_improvement") {
    text += "A smaller cutoff does not reduce the error, which is due to rounding or to a weight limit.\n";
  }
  return text;
}

std::string format_point(const Json& point, size_t index, const Json& header) {
  const std::string truncation = point.contains("truncation")
                                     ? fmt::format("max_terms {}", point["truncation"].at("max_terms").get<uint64_t>())
                                     : fmt::format("cutoff {}", point.at("cutoff").get<double>());
  std::string text = fmt::format("Point {}{}, {}{}\n", index, format_selection(point), truncation,
                                 point.at("finished") ? "" : " (not finished)");
  if (count_rows(point) > 0) {
    const uint64_t first_repetition = get_first_repetition(header, index);
    text += format_steps(point, first_repetition) + describe_trust(point, header, first_repetition);
  }
  if (point.contains("gradients") && !point["gradients"].empty()) text += '\n' + format_gradients(point);
  return text + '\n';
}

bool lacks_error_estimate(const Json& point) {
  if (point.contains("errors") || point.at("steps").empty()) return false;
  // The squared norms of tiny coefficients underflow, while their fraction does not.
  return point["steps"].back().value("retained_fraction", 1.0) < 1 ||
         point["steps"].back().at("truncated_norm_squared").get<double>() >
             kRoundingNormSquared * point["steps"][0].at("retained_norm_squared").get<double>();
}

size_t get_first_point_index(const Json& convergence) { return convergence.at("points").at(0).get<size_t>(); }

std::string format_convergence(const Json& convergence, const Json& first_point, const Json& header) {
  const uint64_t first_repetition = get_first_repetition(header, get_first_point_index(convergence));
  Table table = {{"step"}};
  for (const Json& cutoff : convergence.at("cutoffs")) {
    table[0].insert(table[0].end(), {fmt::format(" cutoff {}", cutoff.get<double>()), "retained"});
  }
  table[0].emplace_back("spread");
  for (const Json& step : convergence.at("steps")) {
    std::vector<std::string> row = {std::to_string(first_repetition + table.size() - 1)};
    for (size_t index = 0; index < step.at("values").size(); ++index) {
      row.push_back(format_value(step["values"][index]));
      row.push_back(format_percentage(step.at("retained_fractions").at(index)));
    }
    row.push_back(fmt::format("{:.1e}", step.at("spread").get<double>()));
    table.push_back(std::move(row));
  }
  const auto last_step = convergence.at("last_agreeing_step").get<uint64_t>();
  const auto tolerance = convergence.at("tolerance").get<double>();
  const std::string summary =
      last_step == 0
          ? fmt::format("The cutoffs do not agree within {} at step {}.", tolerance, first_repetition)
          : fmt::format("The cutoffs agree within {} {}.", tolerance, describe_steps(first_repetition, last_step));
  return fmt::format("Convergence for state {}{}\n{}{} {}\n\n", convergence.at("initial_state").get<size_t>(),
                     format_selection(first_point), format_table(table), summary,
                     convergence.at("note").get<std::string>());
}

std::string format_summary(const Json& document, bool is_error_estimate_missing) {
  std::string text;
  if (is_error_estimate_missing) {
    text = "These values have no error estimate. For one, give the job \"accuracy\" or a list of cutoffs.\n";
  }
  const std::string name = escape_control_characters(document.value("name", ""));
  text += fmt::format("{}: {}", name.empty() ? "job" : name, document.at("state").get<std::string>());
  if (document.contains("warning")) text += ", tolerance missed";
  if (document.contains("statistics")) {
    const Json& statistics = document["statistics"];
    text += fmt::format(", {:.2f} s, peak {} terms, {}", statistics.at("seconds").get<double>(),
                        statistics.at("peak_term_count").get<uint64_t>(),
                        format_byte_size(statistics.at("peak_memory_bytes").get<uint64_t>()));
  }
  return text + '\n';
}

// Returns the array of the values that `write_values` passes to a JsonWriter.
Json parse_written_values(const std::function<void(JsonWriter&)>& write_values) {
  std::string text;
  JsonWriter writer([&](std::string_view piece) { text += piece; });
  writer.open_container({}, '[');
  write_values(writer);
  writer.close_container(']');
  writer.flush_text();
  return parse_ordered_json(text);
}

}  // namespace

std::string format_result(const Json& document) {
  std::string text;
  const Json points = document.value("points", Json::array());
  for (size_t index = 0; index < points.size(); ++index) text += format_point(points[index], index, document);
  for (const Json& table : document.value("convergence", Json::array())) {
    text += format_convergence(table, points.at(get_first_point_index(table)), document);
  }
  return text + format_summary(document, std::ranges::any_of(points, lacks_error_estimate));
}

void print_result_tables(const ResultWriter& result) {
  const auto load_point = [&](size_t index) {
    return std::move(parse_written_values([&](JsonWriter& writer) { result.write_point(index, writer); })[0]);
  };
  bool is_error_estimate_missing = false;
  for (size_t index = 0; index < result.get_point_count(); ++index) {
    const Json point = load_point(index);
    is_error_estimate_missing = is_error_estimate_missing || lacks_error_estimate(point);
    print_text(format_point(point, index, result.get_header()));
  }
  for (size_t index = 0; index < result.count_convergence_groups(); ++index) {
    const Json tables =
        parse_written_values([&](JsonWriter& writer) { result.write_convergence_tables(index, writer); });
    const Json first_point = load_point(get_first_point_index(tables.at(0)));
    for (const Json& table : tables) print_text(format_convergence(table, first_point, result.get_header()));
  }
  print_text(format_summary(result.get_header(), is_error_estimate_missing));
}

}  // namespace paulimesh
