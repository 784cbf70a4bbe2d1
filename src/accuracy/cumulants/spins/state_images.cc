#include "accuracy/cumulants/spins/state_images.h"

#include <algorithm>
#include <numeric>

#include "engine/kernels/evaluator.h"

namespace paulimesh::cumulants::spins {
namespace {

ImageClass map_factors(const ModePermutation& element) {
  ImageClass mapped;
  for (size_t mode = 0; mode < element.images.size(); mode += 2) {
    for (const size_t source : {mode, mode + 1}) {
      mapped.images.push_back(make_factor(element.images[source] / 2, element.images[source] % 2));
      mapped.signs.push_back(element.is_negated[source] != 0 ? -1 : 1);
    }
    // Y = i X Z changes its sign if X and Z are exchanged.
    mapped.images.push_back(make_factor(element.images[mode] / 2, 2));
    const bool is_negated = ((element.is_negated[mode] ^ element.is_negated[mode + 1] ^ element.images[mode]) & 1) != 0;
    mapped.signs.push_back(is_negated ? -1 : 1);
  }
  return mapped;
}

}  // namespace

std::vector<float> compute_initial_cumulants(const Program& program, size_t state_index, const CumulantLayout& layout) {
  const Basis& basis = *program.initial_basis;
  const Evaluator evaluator(basis, program);
  std::vector<PauliString> strings(layout.get_factor_count());
  std::vector<double> means;
  for (size_t factor = 0; factor < strings.size(); ++factor) {
    basis.multiply_modes(list_factor_modes(static_cast<Factor>(factor)), strings[factor]);
    means.push_back(evaluator.get_expectation(strings[factor], state_index));
  }
  std::vector<float> cumulants(layout.get_row_count());
  std::ranges::copy(means, cumulants.begin());
  PauliString product;
  for (size_t row = layout.get_first_pair_row(); row < cumulants.size(); ++row) {
    const auto [first, second] = layout.get_pair_factors(row);
    product = strings[first];
    product *= strings[second];
    cumulants[row] = static_cast<float>(evaluator.get_expectation(product, state_index) - means[first] * means[second]);
  }
  return cumulants;
}

std::vector<ImageClass> list_image_classes(const SymmetryGroup& group, const CumulantLayout& layout,
                                           const std::vector<float>& initial_cumulants) {
  const uint32_t factor_count = layout.get_factor_count();
  if (group.elements.empty()) {
    ImageClass identity{FactorList(factor_count), std::vector<float>(factor_count, 1), 1};
    std::iota(identity.images.begin(), identity.images.end(), 0);
    return {identity};
  }
  const auto get_single = [&](const ImageClass& map, size_t factor) {
    return map.signs[factor] * initial_cumulants[map.images[factor]];
  };
  const auto get_pair = [&](const ImageClass& map, size_t row) {
    const auto [first, second] = layout.get_pair_factors(row);
    return map.signs[first] * map.signs[second] *
           initial_cumulants[layout.get_pair_row(map.images[first], map.images[second])];
  };
  std::vector<ImageClass> classes;
  for (const ModePermutation& element : group.elements) {
    const ImageClass mapped = map_factors(element);
    auto match = std::ranges::find_if(classes, [&](const ImageClass& known) {
      for (size_t factor = 0; factor < factor_count; ++factor) {
        if (get_single(known, factor) != get_single(mapped, factor)) return false;
      }
      for (size_t row = layout.get_first_pair_row(); row < layout.get_row_count(); ++row) {
        if (get_pair(known, row) != get_pair(mapped, row)) return false;
      }
      return true;
    });
    if (match == classes.end()) match = classes.insert(match, mapped);
    match->weight += element.negates_observable ? -1 : 1;
  }
  std::erase_if(classes, [](const ImageClass& entry) { return entry.weight == 0; });
  for (ImageClass& entry : classes) entry.weight /= static_cast<float>(group.get_order());
  return classes;
}

}  // namespace paulimesh::cumulants::spins
