#include "engine/correlators/otoc_evaluator.h"

#include <algorithm>
#include <map>

#include "compiler/encoding.h"
#include "pauli/mode_products.h"

namespace paulimesh {

OtocEvaluator::OtocEvaluator(const Basis& basis, const Program& program) {
  const Correlator& correlator = *program.correlator;
  for (const ProductState& state : *correlator.product_states) {
    actions_.emplace_back();
    if (!state.is_maximally_mixed()) actions_.back().emplace(basis, state, program.symmetry);
  }
  const Encoding encoding = derive_encoding(basis);
  std::map<ModeList, uint32_t> indices;
  for (const CorrelatorOutput& output : correlator.outputs) {
    const ModeList modes = encoding.encode_pauli(BlockString(SparsePauli{{output.probe_qubit, Pauli::kZ}})).modes;
    std::vector<uint32_t>& image_indices = image_indices_.emplace_back();
    for (uint32_t element = 0; element < program.symmetry.get_order(); ++element) {
      ModeList image = modes;
      if (element != 0) replace_by_images(basis.algebra, program.symmetry.elements[element].images, image);
      image_indices.push_back(indices.try_emplace(image, static_cast<uint32_t>(indices.size())).first->second);
    }
  }
  word_count_ = (indices.size() + 63) / 64;
  anticommuting_images_.resize(basis.modes.size() * word_count_);
  for (const auto& entry : indices) {
    const uint32_t index = entry.second;
    visit_anticommuting_modes(entry.first, basis.algebra, static_cast<uint32_t>(basis.modes.size()), [&](size_t mode) {
      anticommuting_images_[mode * word_count_ + index / 64] |= uint64_t{1} << index % 64;
    });
  }
}

std::vector<double> OtocEvaluator::sum_term_weights(CorrelatorPass& pass) const {
  const std::vector<Buffer<WideFixedPoint>> thread_sums = pass.make_thread_sums(64 * word_count_);
  pass.visit_terms([&](const CorrelatorPass::Term& term) {
    const WideFixedPoint weight =
        convert_to_wide_fixed_point(term.coefficient * term.coefficient / pass.count_stabilizers(term));
    WideFixedPoint* sums = thread_sums[term.thread_index].data();
    for (size_t word = 0; word < word_count_; ++word) {
      uint64_t bits = 0;
      for (const Mode mode : term.modes) bits ^= anticommuting_images_[mode * word_count_ + word];
      for (; bits != 0; bits &= bits - 1) sums[64 * word + std::countr_zero(bits)] += weight;
    }
  });
  const std::vector<double> sums = pass.sum_values(thread_sums);
  std::vector<double> weights(image_indices_.size());
  for (size_t output = 0; output < weights.size(); ++output) {
    for (const uint32_t index : image_indices_[output]) weights[output] += sums[index];
  }
  return weights;
}

std::vector<double> OtocEvaluator::sum_amplitude_weights(CorrelatorPass& pass, const StateAction& action) {
  const Correlator& correlator = pass.get_correlator();
  const std::vector<Buffer<WideFixedPoint>> thread_sums =
      pass.make_thread_sums(correlator.product_states->front().bloch_vectors.size());
  action.visit_masks(pass, [&](std::span<const uint64_t> mask, std::span<const AmplitudeTable::Amplitude> amplitudes,
                               uint32_t thread_index) {
    const WideFixedPoint weight = convert_to_wide_fixed_point(amplitudes[0].multiply_conjugate(amplitudes[0]));
    for (size_t word = 0; word < mask.size(); ++word) {
      for (uint64_t bits = mask[word]; bits != 0; bits &= bits - 1)
        thread_sums[thread_index][64 * word + std::countr_zero(bits)] += weight;
    }
  });
  const std::vector<double> sums = pass.sum_values(thread_sums);
  std::vector<double> weights;
  weights.reserve(correlator.outputs.size());
  for (const CorrelatorOutput& output : correlator.outputs) weights.push_back(sums[output.probe_qubit]);
  return weights;
}

CorrelatorColumn OtocEvaluator::evaluate_operator(CorrelatorPass& pass) const {
  CorrelatorColumn column(image_indices_.size() * actions_.size());
  for (size_t state = 0; state < actions_.size(); ++state) {
    const std::optional<StateAction>& action = actions_[state];
    const std::vector<double> weights = action ? sum_amplitude_weights(pass, *action) : sum_term_weights(pass);
    for (size_t output = 0; output < weights.size(); ++output)
      column[output * actions_.size() + state] = 1 - 2 * weights[output] / pass.get_scale() / pass.get_scale();
  }
  return column;
}

}  // namespace paulimesh
