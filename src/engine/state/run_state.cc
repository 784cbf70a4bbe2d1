#include "engine/state/run_state.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <unordered_set>

#include "compiler/streamed_orbits.h"
#include "engine/state/result_codec.h"
#include "engine/state/run_errors.h"

namespace paulimesh {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NormBalance, term_count, stored_term_count, growth, retained_norm,
                                                skipped_norm, dropped_norm, damped_norm, truncated_l1, truncated_l2)

// Calls `visit` with the stored name and the value of each field of a RunState but the result.
template <typename State, typename Visitor>
void visit_stored_fields(State& state, const Visitor& visit) {
  visit("step_index", state.step_index);
  visit("identity_coefficient", state.identity_coefficient);
  visit("ledger", state.balance);
  visit("partial_gradient", state.partial_gradient);
  visit("statistics", state.statistics);
}

void to_json(nlohmann::json& document, const RunState& state) {
  visit_stored_fields(state, [&](const char* name, const auto& value) { document[name] = value; });
  if (!state.pending_corrections.empty()) document["pending_corrections"] = state.pending_corrections;
  document["result"] = pack_run_result(state.result);
}

void from_json(const nlohmann::json& document, RunState& state) {
  visit_stored_fields(state, [&](const char* name, auto& value) { document.at(name).get_to(value); });
  if (document.contains("pending_corrections")) document.at("pending_corrections").get_to(state.pending_corrections);
  state.result = unpack_run_result(document.at("result"));
}

namespace {

// Covers the run state and the chunks of a checkpoint.
constexpr uint32_t kFormatVersion = 1;
// The same with a packed result. A short result is not packed, so that workers of 0.2.0 can read it.
constexpr uint32_t kPackedFormatVersion = 2;

uint32_t select_format_version(const nlohmann::json& document) {
  return document.contains("result") && document["result"].is_string() ? kPackedFormatVersion : kFormatVersion;
}

// Returns the largest power of two that keeps the product with `magnitude` below 1.
double choose_scale(long double magnitude) {
  int exponent = 0;
  std::frexp(magnitude, &exponent);
  return std::ldexp(1.0, std::clamp(-exponent, -1000, 1000));
}

bool has_noise(const Program& program) {
  std::unordered_set<const void*> visited;
  return std::any_of(program.steps.begin(), program.steps.end(), [&](const GrowthStep& step) {
    return visited.insert(step.operations.get()).second &&
           std::any_of(step.operations->begin(), step.operations->end(),
                       [](const Operation& operation) { return std::holds_alternative<NoiseLayer>(operation); });
  });
}

}  // namespace

void NormBalance::add_totals(const StepTotals& totals, uint32_t gate_count, const Truncation& truncation,
                             const Program& program) {
  if (totals.sent_count != totals.served_count) {
    throw AccountingError(
        fmt::format("{} branches were sent and {} were received", totals.sent_count, totals.served_count));
  }
  if (const uint64_t expected = term_count + totals.created_count - totals.erased_count;
      totals.retained_count != expected) {
    throw AccountingError(fmt::format("the operator has {} terms; expected {}", totals.retained_count, expected));
  }
  // Each gate changes the norm by a few roundings, and each branch adds a few conversions to fixed point.
  const double rounding_error = 0x1p-49 * (gate_count + 4) * convert_to_double(retained_norm);
  const double defect = convert_to_double(totals.retained_norm + totals.skipped_norm + totals.dropped_norm +
                                          totals.damped_norm - retained_norm);
  const double conversion_count = 4.0 * (has_streamed_orbits(program) ? program.symmetry.get_order() : 1) *
                                  static_cast<double>(totals.branch_count + 1);
  const double tolerance = rounding_error + conversion_count * kFixedPointUnit;
  if (!(std::abs(defect) <= tolerance)) {
    throw AccountingError(
        fmt::format("the retained and truncated squared norms differ from the previous norm by {}; the tolerance is {}",
                    defect, tolerance));
  }

  // By the Cauchy-Schwarz inequality, n magnitudes with squared norm s sum to at most sqrt(n s).
  const auto bound_l1 = [](uint64_t count, double norm) {
    const auto addend_count = static_cast<double>(count);
    return std::sqrt(addend_count * (std::max(norm, 0.0) + addend_count * kFixedPointUnit)) * (1 + 0x1p-40);
  };
  truncated_l1 += bound_l1(totals.dropped_count, convert_to_double(totals.dropped_norm));
  // Without a branch cutoff no branch is skipped, and that sum is only rounding error.
  if (truncation.branch_cutoff > 0) {
    const double bound = bound_l1(totals.max_skipped_count, convert_to_double(totals.skipped_norm) + tolerance);
    // A coefficient can grow within a round group, so a branch that the group skips may exceed the branch cutoff.
    truncated_l1 += program.round_path == RoundPath::kSingleRounds
                        ? std::min(bound, static_cast<double>(totals.max_skipped_count) * truncation.branch_cutoff)
                        : bound;
    skipped_norm += totals.skipped_norm;
  }
  term_count = totals.retained_count;
  stored_term_count = totals.stored_count;
  retained_norm = totals.retained_norm;
  dropped_norm += totals.dropped_norm;
  damped_norm += totals.damped_norm;
}

double NormBalance::get_truncated_norm() const {
  return std::max(convert_to_double(skipped_norm), 0.0) + convert_to_double(dropped_norm);
}

StepRecord NormBalance::make_record(uint64_t layer, double scale) const {
  const double truncated_norm = get_truncated_norm();
  return {term_count,           convert_to_double(retained_norm) / scale / scale, truncated_norm / scale / scale,
          truncated_l1 / scale, convert_to_double(damped_norm) / scale / scale,   layer};
}

std::string encode_run_state(const RunState& state, uint32_t arithmetic_version) {
  nlohmann::json document = state;
  document["format_version"] = select_format_version(document);
  document["arithmetic_version"] = arithmetic_version;
  return document.dump();
}

RunState decode_run_state(std::string_view text, uint32_t arithmetic_version) {
  try {
    const nlohmann::json document = nlohmann::json::parse(text);
    for (const auto& [field, expected] :
         {std::pair("format_version", select_format_version(document)), {"arithmetic_version", arithmetic_version}}) {
      if (document.at(field) != expected) {
        throw std::runtime_error(
            fmt::format("the checkpoint has {} {}; expected {}", field, document.at(field).dump(), expected));
      }
    }
    auto state = document.get<RunState>();
    if (!document.at("ledger").contains("stored_term_count"))
      state.balance.stored_term_count = state.balance.term_count;
    return state;
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(fmt::format("the checkpoint's state is invalid: {}", error.what()));
  }
}

ProgramScales choose_scales(const Program& program) {
  long double l1_norm = 0;
  long double squared_norm = 0;
  for (const CompiledTerm& term : program.observable) {
    l1_norm += std::abs(term.coefficient);
    squared_norm += static_cast<long double>(term.coefficient) * term.coefficient;
  }
  // Amplitude damping can raise the 2-norm, but not above the operator norm, which the 1-norm bounds.
  const double operator_scale = choose_scale(has_noise(program) ? l1_norm : std::sqrt(squared_norm));
  return {operator_scale, choose_scale(l1_norm * operator_scale)};
}

}  // namespace paulimesh
