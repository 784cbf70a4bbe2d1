#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "pauli/basis.h"

namespace paulimesh::cumulants {

inline constexpr size_t kLaneCount = 16;

// One value for each of ReferenceState::get_lags. It states no alignment: GCC aligns a returned value only as far as
// the caller's instruction set needs, and the callee may use a wider one.
struct Lanes {
  std::array<float, kLaneCount> values{};
};

// Evaluates strings in a ReferenceState. It holds scratch memory, so each thread needs its own.
// A result is the mean over the string's images under Program::symmetry, each with the sign that it has in a symmetric
// operator. Its bits depend on neither the instruction set nor earlier calls.
class StringEvaluator {
 public:
  virtual ~StringEvaluator() = default;

  // Returns the expectation value m(P) of the string P with these `modes`.
  virtual Lanes evaluate_string(std::span<const Mode> modes) = 0;
  // Returns the sum of angle x m(i G P) over those gates of one period whose generator G anticommutes with P.
  virtual Lanes evaluate_branches(std::span<const Mode> modes) = 0;
  // Returns the nominal nanoseconds of evaluate_string, together with evaluate_branches if `has_branches`. The default
  // is that of spins. See RunStatistics::evaluation_work.
  [[nodiscard]] virtual uint64_t estimate_work(std::span<const Mode> modes, bool has_branches) const {
    return modes.size() * (has_branches ? 450 : 35);
  }
};

// An approximation of one initial state after several numbers of periods of the circuit.
class ReferenceState {
 public:
  virtual ~ReferenceState() = default;

  // In periods; strictly ascending from 0, and at most kLaneCount. The last is the horizon of the correction. Lane i is
  // the state after get_lags()[i] periods, less the second half of the period's last layer in circuit order
  // unless Period::is_palindromic. Lane 0 is the initial state.
  [[nodiscard]] virtual const std::vector<uint32_t>& get_lags() const = 0;
  // For each lag, the factor in all values of its lane. It starts at 1, and falls to at least 0 as the reference fails.
  [[nodiscard]] virtual std::vector<double> list_lane_weights() const {
    std::vector<double> weights(get_lags().size(), 1);
    return weights;
  }
  [[nodiscard]] virtual std::unique_ptr<StringEvaluator> create_evaluator() const = 0;
};

}  // namespace paulimesh::cumulants
