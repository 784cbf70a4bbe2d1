#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "accuracy/correction/basis_segment.h"
#include "accuracy/correction/reference_tables.h"
#include "accuracy/correction/remaining_gates.h"
#include "accuracy/correction/step_circuit.h"

namespace paulimesh::correction {

// Returns one bit for each parity check that the string `modes` fails.
uint64_t compute_failed_checks(std::span<const Mode> modes, std::span<const uint64_t> checks_by_mode);

// States with the same parity checks, each set as in Evaluator::get_checks_by_mode.
struct StateClass {
  std::vector<size_t> states;
  std::span<const uint64_t> checks_by_mode;
  // From PreparedState::get_dominant_parities. Empty if those equal `checks_by_mode`.
  std::span<const uint64_t> dominant_checks_by_mode;
};

// Finds the values that the remaining rotations give a string whose value in an initial state is 0. It
// samples the Pauli paths in which each branch lowers the number of the state's parity checks that the string fails.
class PathTracer {
 public:
  // A path that passes all checks.
  struct PathEnd {
    std::span<const Mode> modes;
    double magnitude = 0;
    bool has_long_generator = false;  // One of its branches is at a gate whose correlations the reference lacks.
    const CompiledGate* differentiated_gate = nullptr;  // `magnitude` is the derivative with respect to its angle.
  };
  struct Source {
    std::span<const Mode> modes;
    size_t operation_index = 0;  // In the step; the first that acts on the string.
    uint64_t random_state = 0;
    // Each path has one more branch, at a gate with a parameter, whose factor is the derivative of the sine. That
    // branch need not lower the number of failed checks.
    bool is_differentiated = false;
  };

  // Lists the rotations from the start of `step` to the end of `segment`, up to a limit. `reference` may be null.
  // Unless `remaining_gates` is null, its summary of the later rotations follows them. The paths then end in the modes
  // of its last step, and its position must not change while the tracer is in use.
  PathTracer(const Program& program, const BasisSegment& segment, size_t step, const ReferenceTables* reference,
             RemainingGates* remaining_gates);

  // Whether the segment may have rotations beyond the limit.
  [[nodiscard]] bool is_at_gate_limit() const { return is_at_gate_limit_; }

  // Searches once for each set of checks, since a string that passes the exact ones may still have a value near 0.
  // Without `source.is_differentiated`, the magnitudes of a search's ends add up to at most 1. Thread-safe.
  void trace_paths(const Source& source, const StateClass& state_class,
                   const std::function<void(const PathEnd&)>& visit_end) const;

 private:
  struct Gate {
    const CompiledGate* compiled_gate = nullptr;
    double sine = 0;  // Its absolute value.
    double cosine = 1;
    bool is_long = false;  // False for a gate that the reference applies exactly, whatever its length.
  };
  struct Search;

  void search_paths(const Source& source, std::span<const uint64_t> checks_by_mode,
                    const std::function<void(const PathEnd&)>& visit_end) const;
  void extend_path(const PathEnd& path, uint32_t first_index, Search& search) const;
  // Follows the derivative of the branch of `path` at the gate `index`. `path.magnitude` includes the gate's cosine.
  void differentiate_path(const PathEnd& path, uint32_t index, Search& search) const;

  Algebra algebra_;
  const RemainingGates* remaining_gates_;
  bool is_at_gate_limit_ = false;
  std::vector<Gate> gates_;
  AnticommutationMasks masks_;
  std::vector<uint32_t> first_indices_;  // By operation of the step.
};

}  // namespace paulimesh::correction
