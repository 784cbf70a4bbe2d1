#include "engine/correlators/two_time_evaluator.h"

#include <algorithm>

#include "compiler/encoding.h"

namespace paulimesh {
namespace {

constexpr int kProbeFilterIndexBits = 18;

uint64_t sum_mode_parities(std::span<const uint64_t> checks_by_mode, std::span<const Mode> modes) {
  uint64_t parities = 0;
  for (const Mode mode : modes) parities ^= checks_by_mode[mode];
  return parities;
}

size_t get_probe_filter_index(uint64_t parities) { return mix_bits(parities) >> (64 - kProbeFilterIndexBits); }

bool is_single_z(const SparsePauli& string) { return string.size() == 1 && string[0].pauli == Pauli::kZ; }

}  // namespace

TwoTimeEvaluator::TwoTimeEvaluator(const Basis& basis, const Program& program, const OrbitMap* orbits)
    : evaluator_(basis, program),
      z_string_indices_(basis.get_qubit_count(), kNoString),
      states_(program.initial_states.size()) {
  const Correlator& correlator = *program.correlator;
  const Encoding encoding = derive_encoding(basis);
  std::vector<ModeList> probe_modes;
  for (const SparsePauli& string : correlator.probe_strings) {
    if (is_single_z(string)) z_string_indices_[string[0].qubit] = static_cast<uint32_t>(probe_strings_.size());
    probe_strings_.emplace_back(basis.get_qubit_count(), string);
    probe_modes.push_back(encoding.encode_pauli(BlockString(string)).modes);
  }
  for (size_t state = 0; state < states_.size(); ++state) {
    StateProbes& probes = states_[state];
    if (correlator.product_states && (*correlator.product_states)[state].is_diagonal())
      probes.diagonal_state = &(*correlator.product_states)[state];
    for (uint32_t index = 0; index < probe_modes.size(); ++index) {
      if (probes.diagonal_state != nullptr && is_single_z(correlator.probe_strings[index])) {
        probes.has_differences = !probes.diagonal_state->is_stabilizer_state();
      } else if (!probe_modes[index].empty()) {
        probes.others.emplace_back(sum_mode_parities(evaluator_.get_checks_by_mode()[state], probe_modes[index]),
                                   index);
      }
    }
    std::ranges::sort(probes.others);
  }
  build_filter(program, orbits, probe_modes);
}

void TwoTimeEvaluator::build_filter(const Program& program, const OrbitMap* orbits,
                                    std::span<const ModeList> probe_modes) {
  const auto needs_terms = [](const StateProbes& probes) { return probes.has_differences || !probes.others.empty(); };
  if (std::ranges::none_of(states_, needs_terms)) return;
  // All diagonal states share the checks of one basis state, which most symmetries preserve.
  const Basis& basis = evaluator_.get_basis();
  Program diagonal_program;
  diagonal_program.initial_states = {std::string(basis.get_qubit_count(), '0')};
  const bool is_diagonal = std::ranges::count(states_, nullptr, &StateProbes::diagonal_state) == 0;
  filter_checks_ = Evaluator(basis, is_diagonal ? diagonal_program : program, orbits).get_checks_by_mode();
  std::ranges::sort(filter_checks_);
  filter_checks_.erase(std::ranges::unique(filter_checks_).begin(), filter_checks_.end());

  filter_bits_.resize((size_t{1} << kProbeFilterIndexBits) / 64);
  for (const std::vector<uint64_t>& checks : filter_checks_) {
    std::vector<uint64_t> image_checks = checks;
    for (uint32_t element = 0; element < program.symmetry.get_order(); ++element) {
      for (size_t mode = 0; element != 0 && mode < checks.size(); ++mode)
        image_checks[mode] = checks[program.symmetry.elements[element].images[mode]];
      for (const ModeList& modes : probe_modes) {
        const size_t index = get_probe_filter_index(sum_mode_parities(image_checks, modes));
        filter_bits_[index / 64] |= uint64_t{1} << index % 64;
      }
    }
  }
}

bool TwoTimeEvaluator::passes_filter(std::span<const Mode> modes) const {
  return std::ranges::any_of(filter_checks_, [&](const std::vector<uint64_t>& checks) {
    const size_t index = get_probe_filter_index(sum_mode_parities(checks, modes));
    return (filter_bits_[index / 64] >> index % 64 & 1) != 0;
  });
}

void TwoTimeEvaluator::add_differences(const PauliString& string, double coefficient, const ProductState& state,
                                       WideFixedPoint* sums) const {
  const SparsePauli factors = string.list_factors();
  const auto get_z = [&](const PauliFactor& factor) { return state.bloch_vectors[factor.qubit][2]; };
  for (const PauliFactor& factor : factors) {
    if (z_string_indices_[factor.qubit] == kNoString) continue;
    double difference = (string.phase == 0 ? coefficient : -coefficient) * (1 - get_z(factor) * get_z(factor));
    for (const PauliFactor& other : factors) difference *= other.qubit == factor.qubit ? 1 : get_z(other);
    sums[size_t{2} * z_string_indices_[factor.qubit]] += convert_to_wide_fixed_point(difference);
  }
}

void TwoTimeEvaluator::add_string(std::span<const Mode> modes, double coefficient, Products& products,
                                  WideFixedPoint* sums) const {
  PauliString& image = products.image;
  evaluator_.get_basis().multiply_modes(modes, image);
  const bool is_diagonal = std::ranges::all_of(image.x, [](uint64_t word) { return word == 0; });
  for (size_t state = 0; state < states_.size(); ++state, sums += 2 * probe_strings_.size()) {
    const StateProbes& probes = states_[state];
    if (probes.has_differences && is_diagonal) add_differences(image, coefficient, *probes.diagonal_state, sums);
    const uint64_t parities = sum_mode_parities(evaluator_.get_checks_by_mode()[state], modes);
    for (const auto& [probe_parities, index] :
         std::ranges::equal_range(probes.others, parities, {}, &std::pair<uint64_t, uint32_t>::first)) {
      PauliString& product = products.product = image;
      product *= probe_strings_[index];
      const uint32_t is_imaginary = product.phase & 1;
      product.phase &= 2;
      sums[size_t{2} * index + is_imaginary] +=
          convert_to_wide_fixed_point(coefficient * evaluator_.get_expectation(product, state));
    }
  }
}

CorrelatorColumn TwoTimeEvaluator::evaluate_operator(CorrelatorPass& pass) const {
  const size_t string_count = probe_strings_.size();
  const std::vector<Buffer<WideFixedPoint>> thread_sums = pass.make_thread_sums(2 * states_.size() * string_count);
  std::vector<Products> thread_products(pass.get_thread_count());
  if (!filter_checks_.empty()) {
    pass.visit_terms([&](const CorrelatorPass::Term& term) {
      if (!passes_filter(term.modes)) return;
      // With Slater determinants, the terms of a single task can take minutes.
      check_cancellation(pass.get_context().options.cancelled);
      const double coefficient = term.coefficient / pass.count_stabilizers(term);
      for (uint32_t element = 0; element < term.element_count; ++element) {
        const SignedString image = pass.map_term(term, element);
        add_string(image.modes, image.is_negative ? -coefficient : coefficient, thread_products[term.thread_index],
                   thread_sums[term.thread_index].data());
      }
    });
  }
  const std::vector<double> sums = pass.sum_values(thread_sums);

  const Correlator& correlator = pass.get_correlator();
  CorrelatorColumn column;
  for (const CorrelatorOutput& output : correlator.outputs) {
    for (size_t state = 0; state < states_.size(); ++state) {
      const double mean = pass.get_context().run.result.values[state].back();
      const ProductState* diagonal_state = states_[state].diagonal_state;
      std::complex<double> value = correlator.is_connected ? -mean * output.probe_means[state] : 0;
      for (const ProbeTerm& term : output.probe_terms) {
        const SparsePauli& string = correlator.probe_strings[term.string_index];
        const size_t index = 2 * (state * string_count + term.string_index);
        std::complex trace(sums[index] / pass.get_scale(), sums[index + 1] / pass.get_scale());
        if (string.empty()) trace += mean;
        if (diagonal_state != nullptr && is_single_z(string))
          trace += mean * diagonal_state->bloch_vectors[string[0].qubit][2];
        value += term.compute_value(trace);
      }
      column.push_back(value);
    }
  }
  return column;
}

}  // namespace paulimesh
