#include "circuit/sites/invariance_checker.h"

#include <algorithm>
#include <deque>
#include <set>
#include <tuple>

namespace paulimesh {
namespace {

// About a second. Operations are words of strings, and entries of layers.
constexpr size_t kMaxInvarianceOperationCount = 300'000'000;
// Bounds the memory of the generators to 64 MiB.
constexpr size_t kMaxGeneratorWordCount = 3 << 20;
constexpr size_t kLookupOperationCount = 40;
constexpr ptrdiff_t kMaxLayerDisplacement = 32;

}  // namespace

InvarianceChecker::InvarianceChecker(const Job& job, bool is_fermionic)
    : qubit_count_(job.qubit_count), is_fermionic_(is_fermionic), budget_(kMaxInvarianceOperationCount), segments_(1) {
  const std::set<size_t> segment_ends(job.point_layer_counts.begin(), job.point_layer_counts.end());
  for (size_t index = 0; index < job.circuit.layers.size() && can_prove_invariance(); ++index) {
    if (segment_ends.contains(index)) segments_.emplace_back();
    std::optional<Layer> layer = encode_layer(job.circuit.layers[index]);
    has_commuting_layers_ = layer.has_value();
    if (!layer || layer->empty()) continue;
    const auto [entry, is_new] = layer_indices_.try_emplace(std::move(*layer), layers_.size());
    segments_.back().push_back(entry->second);
    if (!is_new) continue;
    layers_.push_back(&entry->first);
    visit_anticommuting_terms(entry->first, entry->first,
                              [&](const AngleTerm&, const AngleTerm&) { has_commuting_layers_ = false; });
  }
}

std::optional<InvarianceChecker::Layer> InvarianceChecker::encode_layer(const std::vector<Gate>& gates) {
  Layer layer;
  for (const Gate& gate : gates) {
    const auto* unitary = std::get_if<UnitaryGate>(&gate);
    if (unitary == nullptr) return std::nullopt;
    for (const Rotation& rotation : unitary->rotations) {
      budget_.charge_operations(kLookupOperationCount);
      const auto [entry, is_new] = generator_indices_.try_emplace(rotation.generator, generators_.size());
      if (is_new) {
        PauliString string(qubit_count_, rotation.generator);
        // Odd products of Majorana operators anticommute without sharing a mode.
        uint64_t x_parities = 0;
        for (const uint64_t word : string.x) x_parities ^= word;
        if (is_fermionic_ && __builtin_parityll(x_parities) != 0) return std::nullopt;
        if (generators_.size() * (string.x.size() + 16) > kMaxGeneratorWordCount) return std::nullopt;
        std::vector<uint32_t> support = list_support(string, is_fermionic_);
        generators_.push_back({std::move(string), std::move(support)});
      }
      if (rotation.constant != 0) layer.push_back({entry->second, UINT32_MAX, rotation.constant});
      for (const ParameterTerm& term : rotation.parameter_terms)
        layer.push_back({entry->second, term.parameter, term.scale});
    }
  }
  std::ranges::sort(layer, std::less());
  return layer;
}

template <typename Visitor>
void InvarianceChecker::visit_anticommuting_terms(const Layer& left, const Layer& right, const Visitor& visit_terms) {
  std::vector<std::vector<uint32_t>> right_terms_of_qubit(qubit_count_);
  for (uint32_t index = 0; index < right.size(); ++index) {
    for (const uint32_t qubit : generators_[right[index].generator].support)
      right_terms_of_qubit[qubit].push_back(index);
  }
  budget_.charge_operations(qubit_count_);
  std::vector<const AngleTerm*> last_visitors(right.size());
  for (const AngleTerm& term : left) {
    const Generator& generator = generators_[term.generator];
    for (const uint32_t qubit : generator.support) {
      budget_.charge_operations(right_terms_of_qubit[qubit].size() * generator.string.x.size());
      if (budget_.is_exhausted()) return;
      for (const uint32_t index : right_terms_of_qubit[qubit]) {
        if (std::exchange(last_visitors[index], &term) != &term &&
            generator.string.anticommutes_with(generators_[right[index].generator].string))
          visit_terms(term, right[index]);
      }
    }
  }
}

// Two layers commute if the sums of their generators do, although single rotations may not.
bool InvarianceChecker::prove_commutation(uint32_t left_index, uint32_t right_index) {
  const auto [entry, is_new] = known_commutations_.try_emplace(std::minmax(left_index, right_index));
  if (!is_new) return entry->second;
  // A product is identified by its words, since the Jordan-Wigner strings would make its factors many.
  std::map<std::tuple<std::vector<uint64_t>, std::vector<uint64_t>, std::pair<uint32_t, uint32_t>>, double> commutator;
  bool is_too_large = false;
  const auto add_product = [&](const AngleTerm& left, const AngleTerm& right) {
    PauliString product = generators_[left.generator].string;
    product *= generators_[right.generator].string;
    budget_.charge_operations(4 * kLookupOperationCount);
    is_too_large = is_too_large || commutator.size() * (product.x.size() + 16) > kMaxGeneratorWordCount;
    if (is_too_large) return;
    const auto sum =
        commutator
            .try_emplace({std::move(product.x), std::move(product.z), std::minmax(left.parameter, right.parameter)})
            .first;
    sum->second += (product.phase == 1 ? 1 : -1) * left.scale * right.scale;
    if (sum->second == 0) commutator.erase(sum);
  };
  visit_anticommuting_terms(*layers_[left_index], *layers_[right_index], add_product);
  return entry->second = commutator.empty() && !is_too_large && !budget_.is_exhausted();
}

std::optional<uint32_t> InvarianceChecker::find_layer_image(uint32_t layer_index, const QubitPermutation& permutation,
                                                            GeneratorImages& generator_images) {
  Layer image = *layers_[layer_index];
  budget_.charge_operations(image.size());
  PauliString string;
  for (AngleTerm& term : image) {
    auto& [generator, sign] = generator_images[term.generator];
    if (sign == 0) {
      permutation.map_string(generators_[term.generator].string, string);
      budget_.charge_operations(2 * kLookupOperationCount + 8 * string.x.size());
      const auto entry = generator_indices_.find(string.list_factors());
      if (entry == generator_indices_.end()) return std::nullopt;
      generator = entry->second;
      sign = string.phase == 0 ? 1 : -1;
    }
    term = {generator, term.parameter, sign * term.scale};
  }
  budget_.charge_operations(10 * image.size());
  std::ranges::sort(image, std::less());
  const auto entry = layer_indices_.find(image);
  return entry == layer_indices_.end() ? std::nullopt : std::optional(entry->second);
}

bool InvarianceChecker::prove_invariance(const QubitPermutation& permutation) {
  GeneratorImages generator_images(generators_.size());
  std::vector<std::optional<uint32_t>> layer_images(layers_.size());
  budget_.charge_operations(generators_.size() + layers_.size() + qubit_count_);
  for (const std::vector<uint32_t>& segment : segments_) {
    // The image of each layer in turn is moved to the front of the remaining layers, and cancelled.
    std::deque<uint32_t> remaining(segment.begin(), segment.end());
    budget_.charge_operations(segment.size());
    for (const uint32_t layer : segment) {
      if (!can_prove_invariance()) return false;
      std::optional<uint32_t>& image = layer_images[layer];
      if (!image) image = find_layer_image(layer, permutation, generator_images);
      if (!image) return false;
      const auto end = remaining.begin() + std::min(std::ssize(remaining), kMaxLayerDisplacement);
      const auto match = std::find(remaining.begin(), end, *image);
      const auto commutes_with_image = [&](uint32_t earlier) { return prove_commutation(earlier, *image); };
      if (match == end || !std::all_of(remaining.begin(), match, commutes_with_image)) return false;
      remaining.erase(match);
    }
  }
  return can_prove_invariance();
}

}  // namespace paulimesh
