#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include <nlohmann/json.hpp>

#include "compiler/program.h"
#include "engine/state/run_result.h"
#include "engine/state/step_totals.h"

namespace paulimesh {

// Amplitude damping can raise the squared norm of a truncated operator, which starts below 1. A run that exceeds this
// has diverged.
inline constexpr double kMaxScaledNorm = 0x1p48;

// The squared norms of a scaling span that may exceed the range of those in StepTotals.
struct WideNorms {
  WideFixedPoint damped_norm = 0;
  std::optional<WideFixedPoint> retained_norm;  // Required if NormBalance::exceeds_fixed_point holds.
};

// The squared norms of the scaled operator in one forward or backward pass, and their check.
struct NormBalance {
  uint64_t term_count = 0;
  uint64_t stored_term_count = 0;
  double growth = 1;  // The factor by which the last step changed `term_count`.
  WideFixedPoint retained_norm = 0;
  WideFixedPoint skipped_norm = 0;
  WideFixedPoint dropped_norm = 0;
  WideFixedPoint damped_norm = 0;
  double span_skipped_norm = 0;  // What the last scaling span of orbit rounds skipped.
  double truncated_l1 = 0;
  double truncated_l2 = 0;  // As in ErrorScales.

  // Whether the norms of StepTotals may have wrapped around in a scaling span that damps `span_damped_norm`.
  [[nodiscard]] bool exceeds_fixed_point(WideFixedPoint span_damped_norm) const;
  // Adds the totals of all workers for a scaling span of `gate_count` gates. Throws AccountingError if terms, records
  // or norm are missing or in excess, and InvalidInput beyond kMaxScaledNorm. `truncation` is scaled.
  void add_totals(const StepTotals& totals, uint32_t gate_count, const Truncation& truncation, const Program& program,
                  const WideNorms& wide_norms = {});
  [[nodiscard]] double get_truncated_norm() const;
  [[nodiscard]] StepRecord make_record(uint64_t layer, double scale, double norm_scale = 1) const;
};

// Everything about a propagation between two steps, apart from its terms. It is equal on all workers.
struct RunState {
  uint64_t step_index = 0;
  double identity_coefficient = 0;
  std::optional<uint64_t> frame_hash;  // Set in a checkpoint, from arithmetic 5 on; see compute_frame_hash.
  std::string frame;                   // Set in a checkpoint, from release 0.7.0 on; see encode_operator_frame.
  // If the last step left the terms in buckets, their ModeOrder::list_even_modes. It affects no bit of a result.
  ModeList streamed_modes;
  NormBalance balance;
  nlohmann::json observer_fields;  // Set in a checkpoint; see StepObserver::save_state.
  RunResult result;
  RunStatistics statistics;
};

std::string encode_run_state(const RunState& state, uint32_t arithmetic_version);
// Throws std::runtime_error for another format or arithmetic version.
RunState decode_run_state(std::string_view text, uint32_t arithmetic_version);

// The powers of two that keep a program's fixed-point sums in range.
struct ProgramScales {
  double operator_scale = 1;  // Makes the exact operator's squared norm at most 1 throughout the run.
  double value_scale = 1;     // Makes expectation values of the exact scaled operator at most 1.
};
ProgramScales choose_scales(const Program& program);

}  // namespace paulimesh
