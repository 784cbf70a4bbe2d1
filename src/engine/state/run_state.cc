#include "engine/state/run_state.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <unordered_set>

#include "compiler/streamed_orbits.h"
#include "engine/state/result_codec.h"
#include "engine/state/rounding_policy.h"
#include "engine/state/run_errors.h"

// The run state is a JSON object with `format_version`, `arithmetic_version`, `step_index`, the identity coefficient,
// the norm ledger, the results so far and the statistics. Results above 256 KiB are packed: `result` is then the
// encoded result in Base64. The term count and norm of restored terms must equal the ledger's. A norm is stored modulo
// 2^64, and any further multiples of that as `NAME_carry`. From arithmetic 5 on, the ledger's `span_skipped_norm`
// decides whether the next scaling span rounds its addends. `frame_hash` hashes the basis, scale and symmetry of the
// terms, and must equal that of the compiled job. `streamed_modes` is present if the terms were in buckets, and lists
// the first mode of each pair in use, so that a restore needs no table.
//
// With a term budget, `budget` has these fields. A restore rebuilds the matrix and the references.
//
// - `max_term_count`, `is_periodic`: the budget and the kind of windows, which must equal the job's.
// - `window_count`, `applied_segment_count`: the windows that have begun, and the position in the last.
// - `operator`: the unit of the values as `unit_exponent` and `initial_unit_exponent`; `norm_squared`, `tallies` and
//   `threshold`; `selection_hash`, a hash of the selected terms and their roles.
// - `corrector`: for each initial state, the `series` of losses at the reference's `lags`; the counts of evaluated and
//   of recorded steps, and the `snapshot_count` of each term.
//
// Under the layer rule, the run state has `layer_rule_norm_change` and `layer_rule_gain`, and the terms are in `B`
// chunks without snapshots.
//
// The state of a run with `accuracy` is a JSON object with its own `format_version`. `level_state` is the run state of
// the present level, as a string, and `refiner` has the series of cutoffs. Version 2 adds `level_key`, `scheduler`, the
// series of `budgets`, the sums `totals` and `previous_totals`, and `history`, the encoded results of the levels.
// `target` has the limits and the step count; a job with other ones starts again, and reuses those levels. Version 1 is
// only read, for its result and its operator.

namespace paulimesh {

// A norm is stored modulo 2^64, and the multiples of 2^64 that this lacks under another name, unless they are 0.
constexpr auto kStoredNorms = std::to_array<std::pair<const char*, WideFixedPoint NormBalance::*>>(
    {{"retained_norm", &NormBalance::retained_norm},
     {"skipped_norm", &NormBalance::skipped_norm},
     {"dropped_norm", &NormBalance::dropped_norm},
     {"damped_norm", &NormBalance::damped_norm}});

void to_json(nlohmann::json& document, const NormBalance& balance) {
  document = {{"term_count", balance.term_count},
              {"stored_term_count", balance.stored_term_count},
              {"growth", balance.growth},
              {"truncated_l1", balance.truncated_l1},
              {"truncated_l2", balance.truncated_l2}};
  if (balance.span_skipped_norm != 0) document["span_skipped_norm"] = balance.span_skipped_norm;
  for (const auto& [name, member] : kStoredNorms) {
    const auto low_word = static_cast<FixedPoint>(balance.*member);
    document[name] = low_word;
    if (const auto carry = static_cast<int64_t>((balance.*member - widen_fixed_point(low_word)) >> 64); carry != 0)
      document[fmt::format("{}_carry", name)] = carry;
  }
}

void from_json(const nlohmann::json& document, NormBalance& balance) {
  balance.term_count = document.value("term_count", uint64_t{0});
  balance.stored_term_count = document.value("stored_term_count", balance.term_count);
  balance.growth = document.value("growth", 1.0);
  balance.span_skipped_norm = document.value("span_skipped_norm", 0.0);
  balance.truncated_l1 = document.value("truncated_l1", 0.0);
  balance.truncated_l2 = document.value("truncated_l2", 0.0);
  for (const auto& [name, member] : kStoredNorms) {
    balance.*member = widen_fixed_point(document.value(name, FixedPoint{0})) +
                      (WideFixedPoint{document.value(fmt::format("{}_carry", name), int64_t{0})} << 64);
  }
}

// Calls `visit` with the stored name and the value of each required field of a RunState but the result.
template <typename State, typename Visitor>
void visit_stored_fields(State& state, const Visitor& visit) {
  visit("step_index", state.step_index);
  visit("identity_coefficient", state.identity_coefficient);
  visit("ledger", state.balance);
  visit("statistics", state.statistics);
}

// The observers' fields are at the top level, beside the others.
void to_json(nlohmann::json& document, const RunState& state) {
  document = state.observer_fields;
  visit_stored_fields(state, [&](const char* name, const auto& value) { document[name] = value; });
  if (state.frame_hash) document["frame_hash"] = *state.frame_hash;
  if (!state.frame.empty()) document["frame"] = state.frame;
  if (!state.streamed_modes.empty()) document["streamed_modes"] = state.streamed_modes;
  document["result"] = pack_run_result(state.result);
}

namespace {

// Covers the run state and the chunks of a checkpoint.
constexpr uint32_t kFormatVersion = 1;
// The same with a packed result. A short result is not packed, so that workers of 0.2.0 can read it.
constexpr uint32_t kPackedFormatVersion = 2;

uint32_t select_format_version(const nlohmann::json& document) {
  return document.contains("result") && document["result"].is_string() ? kPackedFormatVersion : kFormatVersion;
}

RunState convert_to_run_state(nlohmann::json document) {
  RunState state;
  visit_stored_fields(state, [&](const char* name, auto& value) {
    document.at(name).get_to(value);
    document.erase(name);
  });
  if (document.contains("frame_hash")) state.frame_hash = document.at("frame_hash").get<uint64_t>();
  if (document.contains("frame")) document.at("frame").get_to(state.frame);
  if (document.contains("streamed_modes")) document.at("streamed_modes").get_to(state.streamed_modes);
  state.result = unpack_run_result(document.at("result"));
  for (const char* name : {"format_version", "arithmetic_version", "frame_hash", "frame", "streamed_modes", "result"})
    document.erase(name);
  state.observer_fields = std::move(document);
  return state;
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
    return visited.insert(step.operations.get()).second && has_noise_layer(step);
  });
}

// The squared norms that a scaling span truncates.
struct TruncatedNorms {
  WideFixedPoint skipped_norm;
  WideFixedPoint dropped_norm;
  uint64_t dropped_count;
};

// Orbit rounds define the skipped norm as what the rotations lose, so its sum with the other norms is right whatever
// they compute. But no rotation may gain norm beyond rounding errors, including those of AddendRounding.
void check_norm_gain(const NormBalance& balance, const StepTotals& totals, double gained_norm, double tolerance,
                     double cutoff, const Program& program) {
  // The ratios of deferred cosines have up to 8 bits less than a double.
  tolerance = 0x1p8 * tolerance + 4 * kFixedPointUnit * static_cast<double>(balance.term_count + totals.swept_count);
  if (is_rounding_due(balance, cutoff, program)) {
    // The skipped norm exceeds the squares of the errors. A pair has two addends, and stands for all its images.
    const double addend_count = 2.0 * static_cast<double>(totals.branch_count) * program.symmetry.get_order();
    tolerance += convert_to_double(balance.skipped_norm) + bound_rounding_gain(balance, cutoff, addend_count);
  }
  if (!(gained_norm <= tolerance)) {
    throw AccountingError(
        fmt::format("the rotations raised the squared norm by {}; the tolerance is {}", gained_norm, tolerance));
  }
}

}  // namespace

bool NormBalance::exceeds_fixed_point(WideFixedPoint span_damped_norm) const {
  return convert_to_double(std::max(retained_norm, retained_norm - span_damped_norm)) >= 2;
}

void NormBalance::add_totals(const StepTotals& totals, uint32_t gate_count, const Truncation& truncation,
                             const Program& program, const WideNorms& wide_norms) {
  if (totals.sent_count != totals.served_count) {
    throw AccountingError(
        fmt::format("{} branches were sent and {} were received", totals.sent_count, totals.served_count));
  }
  if (const uint64_t expected = term_count + totals.created_count - totals.erased_count;
      totals.retained_count != expected) {
    throw AccountingError(fmt::format("the operator has {} terms; expected {}", totals.retained_count, expected));
  }
  const WideFixedPoint undamped_norm = retained_norm - wide_norms.damped_norm;
  const double max_norm = convert_to_double(std::max(retained_norm, undamped_norm));
  if (max_norm > kMaxScaledNorm) {
    throw InvalidInput(
        fmt::format("truncation: the cutoff is too large; under amplitude damping, the truncated operator's norm has "
                    "grown to over {} times the observable's 1-norm",
                    std::sqrt(kMaxScaledNorm)));
  }
  const WideFixedPoint new_norm = wide_norms.retained_norm.value_or(widen_fixed_point(totals.retained_norm));
  // Each gate changes the norm by a few roundings, and each branch adds a few conversions to fixed point.
  const double rounding_error = 0x1p-49 * (gate_count + 4) * max_norm;
  // Beyond these bounds convert_to_fixed_point or a sum overflows, so the truncated norm is known only as a remainder.
  const bool has_truncated_norms =
      !wide_norms.retained_norm || (max_norm < 0x1p20 && convert_to_double(undamped_norm - new_norm) < 2);
  const TruncatedNorms truncated = has_truncated_norms
                                       ? TruncatedNorms{widen_fixed_point(totals.skipped_norm),
                                                        widen_fixed_point(totals.dropped_norm), totals.dropped_count}
                                       : TruncatedNorms{0, std::max<WideFixedPoint>(undamped_norm - new_norm, 0),
                                                        totals.dropped_count + totals.max_skipped_count};
  const double defect = convert_to_double(new_norm + truncated.skipped_norm + truncated.dropped_norm - undamped_norm);
  const double conversion_count = 4.0 * (has_streamed_orbits(program) ? program.symmetry.get_order() : 1) *
                                  static_cast<double>(totals.branch_count + 1);
  const double tolerance = rounding_error + conversion_count * kFixedPointUnit;
  if (!(std::abs(defect) <= tolerance)) {
    throw AccountingError(
        fmt::format("the retained and truncated squared norms differ from the previous norm by {}; the tolerance is {}",
                    defect, tolerance));
  }
  check_norm_gain(*this, totals, -convert_to_double(truncated.skipped_norm), tolerance, truncation.cutoff, program);

  // By the Cauchy-Schwarz inequality, n magnitudes with squared norm s sum to at most sqrt(n s).
  const auto bound_l1 = [](uint64_t count, double norm) {
    const auto addend_count = static_cast<double>(count);
    return std::sqrt(addend_count * (std::max(norm, 0.0) + addend_count * kFixedPointUnit)) * (1 + 0x1p-40);
  };
  truncated_l1 += bound_l1(truncated.dropped_count, convert_to_double(truncated.dropped_norm));
  // Without a branch cutoff no branch is skipped, and that sum is only rounding error.
  if (truncation.branch_cutoff > 0) {
    const double bound = bound_l1(totals.max_skipped_count, convert_to_double(truncated.skipped_norm) + tolerance);
    // A coefficient can grow within a round group, so a branch that the group skips may exceed the branch cutoff.
    truncated_l1 += program.round_path == RoundPath::kSingleRounds
                        ? std::min(bound, static_cast<double>(totals.max_skipped_count) * truncation.branch_cutoff)
                        : bound;
    // The rounding errors of orbit rounds can exceed what a scaling span skips, but restore nothing skipped earlier.
    const bool ignores_gain = program.round_path == RoundPath::kOrbitRounds;
    if (!ignores_gain || truncated.skipped_norm > 0) skipped_norm += truncated.skipped_norm;
    // A span without gates verifies the terms after a restore or a move, which must not affect the rounding.
    if (ignores_gain && gate_count > 0) span_skipped_norm = convert_to_double(truncated.skipped_norm);
  }
  term_count = totals.retained_count;
  stored_term_count = totals.stored_count;
  retained_norm = new_norm;
  dropped_norm += truncated.dropped_norm;
  damped_norm += wide_norms.damped_norm;
}

double NormBalance::get_truncated_norm() const {
  return std::max(convert_to_double(skipped_norm), 0.0) + convert_to_double(dropped_norm);
}

StepRecord NormBalance::make_record(uint64_t layer, double scale, double norm_scale) const {
  const double divisor = scale / norm_scale;
  return {.term_count = term_count,
          .retained_norm_squared = convert_to_double(retained_norm) / divisor / divisor,
          .truncated_norm_squared = get_truncated_norm() / divisor / divisor,
          .truncated_l1 = truncated_l1 / scale,
          .damped_norm_squared = convert_to_double(damped_norm) / divisor / divisor,
          .layer = layer};
}

std::string encode_run_state(const RunState& state, uint32_t arithmetic_version) {
  nlohmann::json document = state;
  document["format_version"] = select_format_version(document);
  document["arithmetic_version"] = arithmetic_version;
  return document.dump();
}

RunState decode_run_state(std::string_view text, uint32_t arithmetic_version) {
  try {
    nlohmann::json document = nlohmann::json::parse(text);
    for (const auto& [field, expected] :
         {std::pair("format_version", select_format_version(document)), {"arithmetic_version", arithmetic_version}}) {
      if (document.at(field) != expected) {
        throw std::runtime_error(
            fmt::format("the checkpoint has {} {}; expected {}", field, document.at(field).dump(), expected));
      }
    }
    return convert_to_run_state(std::move(document));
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
