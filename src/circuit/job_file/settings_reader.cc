#include "circuit/job_file/settings_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <set>

#include "circuit/model/text.h"

namespace paulimesh {
namespace {

constexpr int64_t kMaxInt32 = std::numeric_limits<int32_t>::max();
constexpr int64_t kMaxInt64 = std::numeric_limits<int64_t>::max();

template <typename Integer>
std::optional<Integer> find_integer(const JsonField& object, std::string_view key, int64_t minimum, int64_t maximum) {
  const auto member = object.find_member(key);
  if (!member) return std::nullopt;
  return member->get_integer<Integer>(minimum, maximum);
}

std::optional<double> find_seconds(const JsonField& object, std::string_view key) {
  const auto member = object.find_member(key);
  if (!member) return std::nullopt;
  return member->get_number(0, kMaxTimeoutSeconds);
}

void check_cutoff_retains_terms(const JsonField& field, double cutoff, const Observable& observable) {
  double largest_magnitude = 0;
  for (const ObservableTerm& term : observable.terms) {
    if (!term.pauli.empty()) largest_magnitude = std::max(largest_magnitude, std::abs(term.coefficient));
  }
  // A multiple of the identity has no term that a cutoff could remove.
  if (largest_magnitude == 0 || largest_magnitude > cutoff * observable.cutoff_scale) return;
  field.throw_error(
      fmt::format("{} would remove every non-identity term of {}, whose largest magnitude is {}", cutoff,
                  observable.name.empty() ? "the observable" : "observable " + quote_text(observable.name),
                  largest_magnitude / observable.cutoff_scale));
}

void read_branch_cutoffs(const JsonField& field, std::vector<Truncation>& truncations) {
  if (!field.is_array()) {
    for (Truncation& truncation : truncations) truncation.branch_cutoff = field.get_number(0);
    return;
  }
  field.check_array(truncations.size(), truncations.size());
  size_t index = 0;
  field.visit_elements([&](const JsonField& element) { truncations[index++].branch_cutoff = element.get_number(0); });
}

WeightLimits read_weight_limits(const JsonField& field) {
  return {.max_weight = find_integer<uint32_t>(field, "max_weight", 1, kMaxInt32),
          .max_xy_weight = find_integer<uint32_t>(field, "max_xy_weight", 0, kMaxInt32),
          .max_majorana_length = find_integer<uint32_t>(field, "max_majorana_length", 1, kMaxInt32)};
}

void read_accuracy(const JsonField& field, Job& job) {
  field.check_object({"tolerance", "max_terms", "max_work", "max_seconds", "trotter_error"});
  AccuracyTarget& accuracy = job.accuracy.emplace();
  const bool has_limit =
      field.find_member("max_terms") || field.find_member("max_work") || field.find_member("max_seconds");
  if (const auto tolerance = has_limit ? field.find_member("tolerance") : field.get_member("tolerance")) {
    accuracy.tolerance = tolerance->get_number(0);
    if (accuracy.tolerance == 0) tolerance->throw_unexpected("a positive number (\"cutoff\": 0 gives exact values)");
  }
  accuracy.max_seconds = find_seconds(field, "max_seconds");
  if (accuracy.max_seconds == 0) field.get_member("max_seconds").throw_unexpected("a positive number");
  if (accuracy.max_seconds) set_term_limit(accuracy, kMaxInt64);
  if (const auto max_terms = find_integer<uint64_t>(field, "max_terms", 1, kMaxInt64))
    set_term_limit(accuracy, *max_terms);
  if (const auto max_work = field.find_member("max_work")) accuracy.max_work = max_work->get_number(1);
  if (const auto trotter_error = field.find_member("trotter_error")) {
    accuracy.estimates_trotter_error = trotter_error->get_boolean();
    if (accuracy.estimates_trotter_error && !job.time_step)
      trotter_error->throw_error("true requires a \"model\" whose steps are all equal, without output_steps");
  }
}

CutoffRule read_cutoff_rule(const JsonField& truncation) {
  const auto field = truncation.find_member("rule");
  if (!field) return CutoffRule::kAutomatic;
  return field->get_keyword({"gates", "layers"}) == "layers" ? CutoffRule::kLayers : CutoffRule::kGates;
}

void read_cutoffs(const JsonField& field, Job& job) {
  const WeightLimits limits = read_weight_limits(field);
  const CutoffRule rule = read_cutoff_rule(field);
  field.get_member("cutoff").visit_value_or_elements(kMaxCutoffCount, [&](const JsonField& element) {
    const double cutoff = std::abs(element.get_number(0));
    if (std::ranges::count(job.truncations, cutoff, &Truncation::cutoff) != 0) {
      element.throw_error(fmt::format("cutoff {} is repeated", cutoff));
    }
    for (const Observable& observable : job.observables) check_cutoff_retains_terms(element, cutoff, observable);
    job.truncations.push_back({.cutoff = cutoff, .branch_cutoff = cutoff, .limits = limits, .rule = rule});
  });
  if (const auto branch_cutoff = field.find_member("branch_cutoff")) {
    read_branch_cutoffs(*branch_cutoff, job.truncations);
  }
  if (const auto tolerance = field.find_member("tolerance")) {
    job.convergence_tolerance = tolerance->get_number(0);
    if (job.truncations.size() < 2) {
      tolerance->throw_error("requires a list of two or more cutoffs, got " + tolerance->format_value());
    }
  }
}

void read_term_budget(const JsonField& field, Job& job) {
  job.truncations = {{.limits = {}, .max_term_count = find_integer<uint64_t>(field, "max_terms", 1, kMaxTermBudget)}};
  field.visit_members([](std::string_view key, const JsonField& member) {
    if (key == "max_terms") return;
    member.throw_error(
        fmt::format("{} conflicts with truncation.max_terms, which alone selects the terms", member.format_value()));
  });
}

}  // namespace

void read_truncation(const JsonField& root, Job& job) {
  const auto accuracy = root.find_member("accuracy");
  const auto truncation = accuracy ? root.find_member("truncation") : root.get_member("truncation");
  if (truncation) {
    truncation->check_object({"cutoff", "branch_cutoff", "tolerance", "rule", "max_terms", "max_weight",
                              "max_xy_weight", "max_majorana_length"});
  }
  if (const auto max_terms = truncation ? truncation->find_member("max_terms") : std::nullopt) {
    if (!accuracy) return read_term_budget(*truncation, job);
    max_terms->throw_error(
        fmt::format("{} conflicts with \"accuracy\", whose limit is accuracy.max_terms", max_terms->format_value()));
  }
  if (!accuracy) return read_cutoffs(*truncation, job);
  read_accuracy(*accuracy, job);
  job.truncations = {{.cutoff = 1, .branch_cutoff = 1, .limits = {}}};
  if (!truncation) return;
  job.truncations[0].limits = read_weight_limits(*truncation);
  for (const auto* key : {"cutoff", "branch_cutoff", "tolerance", "rule"}) {
    if (const auto member = truncation->find_member(key)) {
      member->throw_error(
          fmt::format("{} conflicts with \"accuracy\", which chooses the cutoffs", member->format_value()));
    }
  }
}

std::string read_metadata(const JsonField& field) {
  constexpr size_t kMaxEntryCount = 64;
  std::set<std::string_view> keys;
  field.visit_members([&](std::string_view key, const JsonField& value) {
    if (key.empty() || !is_valid_name(key))
      value.throw_error(fmt::format("a key has 1 to {} bytes and no control characters", kMaxNameBytes));
    if (!keys.insert(key).second) value.throw_error("duplicate field with value " + value.format_value());
    if (keys.size() > kMaxEntryCount) field.throw_unexpected(fmt::format("at most {} fields", kMaxEntryCount));
    if (value.is_array() || value.is_object()) value.throw_unexpected("a string, a number, true, false or null");
    if (value.is_string() && value.get_string().size() > kMaxNameBytes)
      value.throw_unexpected(fmt::format("at most {} bytes", kMaxNameBytes));
  });
  return field.format_json();
}

Resources read_resources(const JsonField& field) {
  field.check_object({"workers", "partitions", "partition_capacity"});
  return {.workers = find_integer<uint32_t>(field, "workers", 1, kMaxWorkerCount),
          .partitions = find_integer<uint32_t>(field, "partitions", 1, kMaxPartitionCount),
          .partition_capacity = find_integer<uint64_t>(field, "partition_capacity", 1, kMaxInt64)};
}

CheckpointSettings read_checkpoint_settings(const JsonField& field) {
  field.check_object({"interval_layers", "interval_seconds", "copies", "restart_timeout_seconds", "keep_operator"});
  const auto keep_operator = field.find_member("keep_operator");
  return {.interval_layers = find_integer<uint64_t>(field, "interval_layers", 1, kMaxInt64),
          .interval_seconds = find_seconds(field, "interval_seconds"),
          .copies = find_integer<uint32_t>(field, "copies", 2, kMaxCheckpointCopyCount),
          .restart_timeout_seconds = find_seconds(field, "restart_timeout_seconds"),
          .keep_operator = keep_operator && keep_operator->get_boolean()};
}

}  // namespace paulimesh
