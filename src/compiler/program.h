#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "circuit/job.h"
#include "pauli/basis.h"

namespace paulimesh {

// Changes whenever the bits of a result can change: gate order, sweep positions or the engine's arithmetic.
inline constexpr uint32_t kArithmeticVersion = 1;

inline constexpr size_t kMaxRoundGateCount = 512;

// Maps each term P that anticommutes with the generator G to cos(angle) P + sin(angle) i G P.
struct CompiledGate {
  ModeList generator;  // Not empty.
  double angle = 0;    // In [-pi/4, pi/4]. It is 0 only if the gate has a derivative.
  // d angle / d parameter; empty unless Program::gradient is set.
  std::vector<ParameterTerm> derivatives;
};

// At most kMaxRoundGateCount mutually commuting gates, in the order of application.
struct Round {
  std::vector<CompiledGate> gates;
  // If set, a string that exceeds a weight limit in this basis is not created.
  std::shared_ptr<const Basis> weight_basis;
};

// Rewrites every mode list from basis `from` to basis `to`; the operator is unchanged.
struct BasisChange {
  std::shared_ptr<const Basis> from;
  std::shared_ptr<const Basis> to;
};

// Channels on the user's qubits, in the order of application.
struct NoiseLayer {
  std::shared_ptr<const Basis> basis;
  std::vector<std::variant<PauliChannel, AmplitudeDamping>> channels;
};

// Removes the stored terms that exceed a weight limit in `basis`.
struct WeightCheck {
  std::shared_ptr<const Basis> basis;
};

using Operation = std::variant<Round, BasisChange, NoiseLayer, WeightCheck>;

// The layers between two sweeps, in the order of application (the reverse of circuit order).
struct GrowthStep {
  // Steps with equal operations share this list, so that the engine builds its tables once.
  std::shared_ptr<const std::vector<Operation>> operations;
  // The meaning of the mode lists after the step, with all Clifford gates so far applied.
  std::shared_ptr<const Basis> basis;
  uint64_t end_layer = 0;  // Layers completed after the step, counted over all repetitions.
  bool ends_repetition = false;
};

struct CompiledTerm {
  ModeList modes;  // Not empty.
  double coefficient = 0;
};

// One propagation: one observable, one truncation and one parameter point. All bases have the same algebra.
struct Program {
  std::shared_ptr<const Basis> initial_basis;
  std::vector<CompiledTerm> observable;
  double identity_coefficient = 0;
  std::vector<GrowthStep> steps;  // At least one for each repetition.
  std::vector<std::string> initial_states;
  Truncation truncation;
  uint32_t parameter_count = 0;
  bool gradient = false;
};

}  // namespace paulimesh
