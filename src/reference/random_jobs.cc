#include "reference/random_jobs.h"

#include <algorithm>
#include <array>
#include <numbers>
#include <numeric>
#include <random>
#include <set>
#include <string_view>
#include <utility>

#include <fmt/format.h>

#include "compiler/compiler.h"

namespace paulimesh {
namespace {

class JobGenerator {
 public:
  JobGenerator(RandomJobOptions options, uint64_t seed) : options_(std::move(options)), random_(seed) {
    if (options_.active_qubits.empty()) {
      options_.active_qubits.resize(options_.qubit_count);
      std::iota(options_.active_qubits.begin(), options_.active_qubits.end(), 0);
    }
  }

  Job generate_job() {
    Job job = make_empty_job(options_.qubit_count, draw_observable());
    set_cutoffs(job, options_.cutoff, options_.cutoff);
    job.initial_states.assign(options_.state_count, std::string(options_.qubit_count, '0'));
    for (std::string& state : job.initial_states) {
      for (char& symbol : state) symbol = std::string_view("01+-rl")[draw_index(6)];
    }
    job.gradient = options_.parameter_count > 0;
    for (uint32_t parameter = 0; parameter < options_.parameter_count; ++parameter) {
      job.parameter_names.push_back(fmt::format("theta{}", parameter));
      job.parameter_points.front().push_back(draw_angle());
    }
    job.circuit.repeat = options_.repeat;
    job.circuit.layers.resize(options_.layer_count);
    for (std::vector<Gate>& layer : job.circuit.layers) {
      for (uint32_t index = 0; index < options_.layer_gate_count; ++index) layer.push_back(draw_gate());
    }
    return job;
  }

 private:
  uint32_t draw_index(size_t count) { return static_cast<uint32_t>(random_() % count); }
  double draw_fraction() { return static_cast<double>(random_() >> 11) * 0x1p-53; }
  double draw_signed_fraction() { return 2 * draw_fraction() - 1; }

  double draw_angle() {
    if (draw_fraction() >= options_.special_angle_fraction) return options_.max_angle * draw_signed_fraction();
    constexpr std::array kOffsets = {0.0, 0.0, 1e-15, -1e-15, 1e-13, -1e-9, 1e-9, -1e-5};
    const double multiple = draw_index(13) - 4.0;
    return multiple * std::numbers::pi / 4 + kOffsets[draw_index(kOffsets.size())];
  }

  PauliString draw_factor() {
    const uint32_t position = draw_index(options_.active_qubits.size());
    PauliString factor(options_.qubit_count);
    if (options_.use_majorana_factors) {
      for (uint32_t lower = 0; lower < position; ++lower) factor.set_pauli(options_.active_qubits[lower], Pauli::kZ);
      factor.set_pauli(options_.active_qubits[position], draw_index(2) == 0 ? Pauli::kX : Pauli::kY);
    } else {
      factor.set_pauli(options_.active_qubits[position], static_cast<Pauli>(1 + draw_index(3)));
    }
    return factor;
  }

  SparsePauli draw_string() {
    SparsePauli factors;
    while (factors.empty()) {
      PauliString product(options_.qubit_count);
      for (uint32_t count = 1 + draw_index(options_.max_factor_count); count > 0; --count) product *= draw_factor();
      factors = product.list_factors();
    }
    return factors;
  }

  std::vector<ObservableTerm> draw_observable() {
    std::set<SparsePauli> strings;
    while (strings.size() < options_.observable_term_count) strings.insert(draw_string());
    std::vector<ObservableTerm> terms;
    for (const SparsePauli& string : strings) {
      const double magnitude = 0.25 + 0.75 * draw_fraction();
      terms.push_back({string, draw_index(2) == 0 ? magnitude : -magnitude});
    }
    return terms;
  }

  Gate draw_gate() {
    if (draw_fraction() < options_.clifford_fraction) {
      UnitaryGate gate;
      for (uint32_t count = 1 + draw_index(3); count > 0; --count) {
        gate.rotations.push_back({draw_string(), (draw_index(5) - 2.0) * std::numbers::pi / 2, {}});
      }
      return gate;
    }
    if (generators_.empty() || draw_fraction() > 0.1) generators_.push_back(draw_string());
    const SparsePauli& generator = generators_.back();
    if (options_.parameter_count == 0) return make_rotation(generator, draw_angle());
    constexpr std::array kScales = {1.0, 1.0, -1.0, 2.0, 0.5};
    return make_rotation(generator, 0, {{draw_index(options_.parameter_count), kScales[draw_index(kScales.size())]}});
  }

  RandomJobOptions options_;
  std::mt19937_64 random_;
  std::vector<SparsePauli> generators_;
};

}  // namespace

Job make_random_job(const RandomJobOptions& options, uint64_t seed) {
  return JobGenerator(options, seed).generate_job();
}

Job make_empty_job(uint32_t qubit_count, std::vector<ObservableTerm> observable_terms) {
  Job job;
  job.qubit_count = qubit_count;
  job.observables = {{"", std::move(observable_terms)}};
  job.initial_states = {std::string(qubit_count, '0')};
  job.truncations.emplace_back();
  job.parameter_points.emplace_back();
  return job;
}

Gate make_rotation(SparsePauli generator, double constant, std::vector<ParameterTerm> parameter_terms) {
  return UnitaryGate{{{std::move(generator), constant, std::move(parameter_terms)}}};
}

void set_cutoffs(Job& job, double cutoff, double branch_cutoff) {
  job.truncations.front().cutoff = cutoff;
  job.truncations.front().branch_cutoff = branch_cutoff;
}

std::shared_ptr<const Program> compile_without_orbits(const Job& job) {
  Job plain_job = job;
  plain_job.use_symmetry = false;
  Program program = compile_program(plain_job, {});
  program.round_path = RoundPath::kSingleRounds;
  return std::make_shared<const Program>(std::move(program));
}

std::shared_ptr<const Program> compile_job_as_default(const Job& job) {
  return std::make_shared<const Program>(compile_program(job, {}));
}

}  // namespace paulimesh
