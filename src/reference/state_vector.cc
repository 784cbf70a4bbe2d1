#include "reference/state_vector.h"

#include <bit>
#include <cmath>
#include <complex>
#include <map>
#include <numbers>
#include <span>
#include <stdexcept>

#include <fmt/format.h>

namespace paulimesh {
namespace {

using Amplitude = std::complex<double>;
using StateVector = std::vector<Amplitude>;

constexpr size_t kMaxSimulatedQubitCount = 20;
constexpr Amplitude kImaginaryUnit(0, 1);

// Maps |index> to phase (-1)^(index . z) |index ^ x>.
struct MaskedPauli {
  uint32_t x = 0;
  uint32_t z = 0;
  Amplitude phase = 1;

  [[nodiscard]] Amplitude compute_product_entry(std::span<const Amplitude> state, uint32_t index) const {
    const uint32_t source = index ^ x;
    return (std::popcount(source & z) % 2 == 0 ? phase : -phase) * state[source];
  }
};

struct MaskedRotation {
  MaskedPauli generator;
  double angle = 0;
  std::vector<ParameterTerm> parameter_terms;
};

void apply_rotation(MaskedPauli generator, double angle, std::span<Amplitude> state) {
  const double cosine = std::cos(angle / 2);
  const Amplitude sine_factor = -kImaginaryUnit * std::sin(angle / 2);
  for (uint32_t index = 0; index < state.size(); ++index) {
    const uint32_t partner = index ^ generator.x;
    if (partner < index) continue;
    const Amplitude rotated = cosine * state[index] + sine_factor * generator.compute_product_entry(state, index);
    state[partner] = cosine * state[partner] + sine_factor * generator.compute_product_entry(state, partner);
    state[index] = rotated;
  }
}

void apply_rotations(std::span<const MaskedRotation> rotations, StateVector& state) {
  for (const MaskedRotation& rotation : rotations) apply_rotation(rotation.generator, rotation.angle, state);
}

std::pair<Amplitude, Amplitude> get_qubit_amplitudes(char symbol) {
  const double scale = std::sqrt(0.5);
  const std::map<char, std::pair<Amplitude, Amplitude>> amplitudes = {{'0', {1, 0}},
                                                                      {'1', {0, 1}},
                                                                      {'+', {scale, scale}},
                                                                      {'-', {scale, -scale}},
                                                                      {'r', {scale, kImaginaryUnit * scale}},
                                                                      {'l', {scale, -kImaginaryUnit * scale}}};
  return amplitudes.at(symbol);
}

class Simulator {
 public:
  explicit Simulator(const Job& job) {
    for (const auto& layer : job.circuit.layers) {
      for (const Gate& gate : layer) {
        for (const Rotation& rotation : std::get<UnitaryGate>(gate).rotations) {
          double angle = rotation.constant;
          for (const ParameterTerm& term : rotation.parameter_terms) {
            angle += term.scale * job.parameter_points.front()[term.parameter];
          }
          rotations_.push_back({mask_pauli(rotation.generator), angle, rotation.parameter_terms});
        }
      }
    }
    for (const ObservableTerm& term : job.observables.front().terms) {
      observable_.push_back(mask_pauli(term.pauli));
      observable_.back().phase *= term.coefficient;
    }
  }

  [[nodiscard]] const std::vector<MaskedRotation>& get_rotations() const { return rotations_; }

  [[nodiscard]] StateVector prepare_state(const std::string& symbols) const {
    StateVector state(size_t{1} << bit_of_qubit_.size(), 1);
    for (const auto& [qubit, bit] : bit_of_qubit_) {
      const auto [zero, one] = get_qubit_amplitudes(symbols[qubit]);
      for (uint32_t index = 0; index < state.size(); ++index) state[index] *= (index >> bit & 1) == 0 ? zero : one;
    }
    return state;
  }

  [[nodiscard]] double measure_observable(const StateVector& state) const {
    Amplitude value = 0;
    for (const MaskedPauli& term : observable_) {
      for (uint32_t index = 0; index < state.size(); ++index) {
        value += std::conj(state[index]) * term.compute_product_entry(state, index);
      }
    }
    return value.real();
  }

 private:
  MaskedPauli mask_pauli(const SparsePauli& factors) {
    MaskedPauli masked;
    for (const PauliFactor& factor : factors) {
      const uint32_t bit = bit_of_qubit_.emplace(factor.qubit, bit_of_qubit_.size()).first->second;
      if (bit >= kMaxSimulatedQubitCount) {
        throw std::invalid_argument(fmt::format("the job acts on more than {} qubits", kMaxSimulatedQubitCount));
      }
      if (factor.pauli != Pauli::kZ) masked.x |= 1U << bit;
      if (factor.pauli != Pauli::kX) masked.z |= 1U << bit;
      if (factor.pauli == Pauli::kY) masked.phase *= kImaginaryUnit;
    }
    return masked;
  }

  std::map<uint32_t, uint32_t> bit_of_qubit_;
  std::vector<MaskedRotation> rotations_;
  std::vector<MaskedPauli> observable_;
};

}  // namespace

std::vector<std::vector<double>> compute_exact_values(const Job& job) {
  const Simulator simulator(job);
  std::vector<std::vector<double>> values;
  for (const std::string& symbols : job.initial_states) {
    StateVector state = simulator.prepare_state(symbols);
    std::vector<double>& state_values = values.emplace_back();
    for (uint64_t repetition = 0; repetition < job.circuit.repeat; ++repetition) {
      apply_rotations(simulator.get_rotations(), state);
      state_values.push_back(simulator.measure_observable(state));
    }
  }
  return values;
}

std::vector<std::vector<double>> compute_exact_gradients(const Job& job) {
  const Simulator simulator(job);
  std::vector<MaskedRotation> rotations;
  for (uint64_t repetition = 0; repetition < job.circuit.repeat; ++repetition) {
    rotations.insert(rotations.end(), simulator.get_rotations().begin(), simulator.get_rotations().end());
  }
  std::vector<std::vector<double>> gradients;
  for (const std::string& symbols : job.initial_states) {
    StateVector state = simulator.prepare_state(symbols);
    std::vector<double>& gradient = gradients.emplace_back(job.parameter_names.size());
    for (size_t index = 0; index < rotations.size(); ++index) {
      const MaskedRotation& rotation = rotations[index];
      apply_rotation(rotation.generator, rotation.angle, state);
      if (rotation.parameter_terms.empty()) continue;
      double derivative = 0;
      for (const double sign : {1.0, -1.0}) {
        StateVector shifted = state;
        apply_rotation(rotation.generator, sign * std::numbers::pi / 2, shifted);
        apply_rotations(std::span(rotations).subspan(index + 1), shifted);
        derivative += sign * simulator.measure_observable(shifted) / 2;
      }
      for (const ParameterTerm& term : rotation.parameter_terms) gradient[term.parameter] += term.scale * derivative;
    }
  }
  return gradients;
}

}  // namespace paulimesh
