#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <variant>
#include <vector>

#include "base/invalid_input.h"
#include "circuit/model/thermal_state_summary.h"
#include "pauli/pauli_string.h"

namespace paulimesh {

struct ParameterTerm {
  uint32_t parameter = 0;  // Index into Job::parameter_names.
  double scale = 1;
  bool operator==(const ParameterTerm&) const = default;
};

// exp(-i angle generator / 2), where angle = constant + the sum of scale x value over `parameter_terms`.
struct Rotation {
  SparsePauli generator;
  double constant = 0;
  std::vector<ParameterTerm> parameter_terms;
};

// One gate of the user's circuit, up to a global phase, as rotations in circuit order.
// Clifford gates are rotations by multiples of pi/2.
struct UnitaryGate {
  std::vector<Rotation> rotations;
};

// Applies each error string with its probability, and the identity with the remaining probability.
struct PauliChannel {
  struct Error {
    SparsePauli pauli;
    double probability = 0;
  };
  std::vector<Error> errors;
};

// Decay of |1> to |0> with probability `gamma`.
struct AmplitudeDamping {
  uint32_t qubit = 0;
  double gamma = 0;
};

using Gate = std::variant<UnitaryGate, PauliChannel, AmplitudeDamping>;

struct Circuit {
  std::vector<std::vector<Gate>> layers;
  uint64_t repeat = 1;
  // False for OpenQASM and `gates`: `layers` then holds one list of all gates, and the compiler forms the layers.
  bool has_layers = true;
  // The field `norm_error`: a bound on the distance in operator norm between one repetition and what it approximates.
  double norm_error = 0;
  double constant_norm_error = 0;  // That of the preparation, and of all repetitions if they are unrolled.
  // [parameter]: at least the sum of the magnitudes of its scales in the preparation and in all repetitions. It is
  // empty without a gradient or without those errors.
  std::vector<double> scale_sum_bounds{};
};

inline bool contains_noise(const std::vector<Gate>& layer) {
  return std::ranges::any_of(layer, [](const Gate& gate) { return !std::holds_alternative<UnitaryGate>(gate); });
}

struct ObservableTerm {
  SparsePauli pauli;
  double coefficient = 0;
};

// What error estimates and results need of an observable after its terms are released.
struct ObservableSummary {
  double identity_coefficient = 0;
  double l1_norm = 0;                       // Of the other coefficients.
  std::vector<double> initial_values{};     // [state], at time 0; only for a job with a model.
  std::vector<ObservableSummary> points{};  // One for each entry of Observable::point_terms.
};

struct Correlator;
struct SiteClass;

// Strings are distinct; one may be the identity.
struct Observable {
  std::string name;  // Empty for a job with the single field `observable`.
  std::vector<ObservableTerm> terms;
  // Multiplies the job's cutoffs. For a mean over the lattice it is 1 / site count, so that a cutoff acts on each
  // site's terms as it does without the mean.
  double cutoff_scale = 1;
  ObservableSummary summary{};
  // If set, the result has a point for each of its outputs, in place of the expectation value of `terms`.
  std::shared_ptr<const Correlator> correlator{};
  std::optional<uint32_t> map_site{};  // The site that "all" stands for. The sites of one map are consecutive.
  // If set, the observable is evaluated in that class's states, and the result has a point for each of its members.
  std::shared_ptr<const SiteClass> site_class{};
  // If set, the terms for each parameter point. `terms` are then those of the point with the largest 1-norm.
  std::shared_ptr<const std::vector<std::vector<ObservableTerm>>> point_terms{};

  [[nodiscard]] const std::vector<ObservableTerm>& get_terms(size_t parameter_point) const {
    return point_terms ? point_terms->at(parameter_point) : terms;
  }
};

struct WeightLimits {
  std::optional<uint32_t> max_weight;
  std::optional<uint32_t> max_xy_weight;
  std::optional<uint32_t> max_majorana_length;  // Under the Jordan-Wigner transformation in qubit order.

  [[nodiscard]] bool has_limit() const { return max_weight || max_xy_weight || max_majorana_length; }
};

// `truncation.rule`: whether a large operator gets the layer rule of docs/layer-rule.md. kAutomatic is that of a job
// that omits the field, and has no field that conflicts with the layer rule. layers::plan_layers then chooses.
enum class CutoffRule : uint8_t { kGates, kLayers, kAutomatic };

struct Truncation {
  double cutoff = 0;
  double branch_cutoff = 0;
  WeightLimits limits;
  // `truncation.max_terms`, a budget of stored terms. If it is set, the cutoffs are 0 and unused.
  std::optional<uint64_t> max_term_count{};
  CutoffRule rule = CutoffRule::kGates;
};

// The field `accuracy`. The limits apply to each point.
struct AccuracyTarget {
  double tolerance = 0;                  // 0 asks for the smallest errors within the limits.
  uint64_t max_term_count = 20'000'000;  // Stored terms.
  std::optional<double> max_work;        // Stored terms, summed over all growth steps of all levels.
  bool estimates_trotter_error = false;  // Adds a run with half the time step for each point.
  // For the whole job. No run reads it: forecast/time_limit.h lowers `max_term_count` to it before the job starts.
  std::optional<double> max_seconds{};
  // Also limits term budgets, whose terms take about three times the memory and time of those of a cutoff.
  uint64_t max_term_budget = 10'000'000;
};

// Has the effect of accuracy.max_terms.
inline void set_term_limit(AccuracyTarget& target, uint64_t max_term_count) {
  target.max_term_count = target.max_term_budget = max_term_count;
}

struct Resources {
  std::optional<uint32_t> workers;
  std::optional<uint32_t> partitions;  // At most 65,536.
  std::optional<uint64_t> partition_capacity;
};

struct CheckpointSettings {
  std::optional<uint64_t> interval_layers;
  std::optional<double> interval_seconds;
  std::optional<uint32_t> copies;                 // At least 2.
  std::optional<double> restart_timeout_seconds;  // Recompute from layer 0 if saved data is missing this long.
  bool keep_operator = false;                     // Retain the final operator for export and extension.
};

// Changes whenever the bits of a result can change: gate order, sweep positions or the engine's arithmetic.
// Stored jobs of earlier versions are recomputed if they continue.
inline constexpr uint32_t kArithmeticVersion = 10;

class PreparedState;
struct ParametricPreparation;
struct ShiftedStates;

// A validated job file.
struct Job {
  std::string name;
  uint32_t qubit_count = 0;
  Circuit circuit;
  std::optional<double> time_step;  // The duration of one repetition, for a job with a model.
  uint32_t trotter_order = 1;
  std::string model_text;     // The field `model` as JSON, or empty.
  std::string metadata_text;  // The same for `metadata`.
  std::vector<Observable> observables;
  std::vector<std::string> initial_states;  // Character k is qubit k, one of "01+-rl".
  // Empty, or one for each entry of `initial_states`, which is then only a placeholder.
  std::vector<std::shared_ptr<const PreparedState>> prepared_states;
  // If set, select_point_circuit prepares the states of each point, and with a gradient their `shifted_states`.
  std::shared_ptr<const ParametricPreparation> parametric_preparation;
  std::shared_ptr<const ShiftedStates> shifted_states;
  std::vector<ThermalStateSummary> thermal_states;  // Empty, or one for every kThermalChainCount initial states.
  std::vector<Truncation> truncations;              // One for each cutoff.
  std::optional<double> convergence_tolerance;
  std::optional<AccuracyTarget> accuracy;  // If set, `truncations` has one entry, with cutoffs of 1.
  // From arithmetic 5 on they are sorted, so that no bit depends on the order of the job file's fields.
  std::vector<std::string> parameter_names;
  // The index of each parameter of the job file, in its order. Those that the reader adds follow them.
  std::vector<uint32_t> parameter_order;
  std::vector<std::vector<double>> parameter_points;  // [point][parameter]; one empty point without parameters.
  // Empty, or for each parameter point the number of leading layers of `circuit` that it runs.
  std::vector<size_t> point_layer_counts;
  // Empty, or the repetitions of the job file that consecutive parameter points end at, cyclically.
  std::vector<uint64_t> output_repetitions;
  bool gradient = false;
  bool use_symmetry = true;
  bool computes_corrections = false;                 // Set for a job whose result has estimates.
  uint32_t arithmetic_version = kArithmeticVersion;  // No field of the file: a cluster sets it from the job's record.
  int32_t priority = 0;
  Resources resources;
  CheckpointSettings checkpoint;
};

// Returns whether `job` has `truncation.max_terms`. It then has one truncation.
inline bool has_term_budget(const Job& job) { return !job.truncations.empty() && job.truncations[0].max_term_count; }

}  // namespace paulimesh
