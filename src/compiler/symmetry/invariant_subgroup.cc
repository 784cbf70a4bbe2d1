#include "compiler/symmetry/invariant_subgroup.h"

#include <algorithm>
#include <functional>
#include <set>
#include <utility>

#include "compiler/encoding.h"
#include "compiler/symmetry/mode_algebra.h"

namespace paulimesh {
namespace {

// A channel without signs. The channels of one level commute; damping has the odd levels.
struct ChannelKey {
  uint32_t level = 0;
  // The errors and their probabilities, or for damping X, Y and Z with 0, 0 and gamma. Sorted.
  std::vector<std::pair<ModeList, double>> strings;
  auto operator<=>(const ChannelKey&) const = default;
};

// Returns the sorted channels. With damping, the algebra must be Algebra::kPauli, in which channels on different pairs
// of modes commute.
std::vector<ChannelKey> list_channel_keys(const NoiseLayer& layer, size_t mode_count) {
  std::vector<uint32_t> level_of_pair(mode_count / 2);
  std::vector<ChannelKey> keys;
  for (const auto& channel : layer.channels) {
    ChannelKey& key = keys.emplace_back();
    const auto* damping = std::get_if<CompiledDamping>(&channel);
    if (damping != nullptr) {
      ModeList y_modes;
      std::ranges::set_symmetric_difference(damping->x_modes, damping->z_modes, std::back_inserter(y_modes));
      key.strings = {{damping->x_modes, 0}, {y_modes, 0}, {damping->z_modes, damping->gamma}};
    } else {
      for (const auto& [modes, probability] : std::get<CompiledPauliChannel>(channel).errors)
        key.strings.emplace_back(modes, probability);
    }
    std::ranges::sort(key.strings);
    for (const auto& [modes, weight] : key.strings) {
      for (const Mode mode : modes) key.level = std::max(key.level, level_of_pair[mode / 2]);
    }
    key.level += damping != nullptr ? 1 + key.level % 2 : key.level % 2;
    for (const auto& [modes, weight] : key.strings) {
      for (const Mode mode : modes) level_of_pair[mode / 2] = key.level;
    }
  }
  std::ranges::sort(keys);
  return keys;
}

bool permutes_channels(const ModePermutation& element, const std::vector<ChannelKey>& keys) {
  ChannelKey image;
  return std::ranges::all_of(keys, [&](const ChannelKey& key) {
    image = key;
    for (auto& [modes, weight] : image.strings) {
      for (Mode& mode : modes) mode = element.images[mode];
      std::ranges::sort(modes);
    }
    std::ranges::sort(image.strings);
    return std::ranges::equal_range(keys, image).size() == std::ranges::equal_range(keys, key).size();
  });
}

// Decides whether a permutation of the modes keeps the weights of all strings on the user's qubits. It requires that
// each mode is a Pauli factor of one qubit or a Jordan-Wigner operator in qubit order.
class WeightInvariance {
 public:
  WeightInvariance(const Basis& basis, const WeightLimits& limits) : algebra_(basis.algebra), limits_(limits) {
    for (const PauliString& mode : basis.modes) {
      const BlockString string(mode);
      const BlockString bits = algebra_ == Algebra::kMajorana ? list_majorana_bits(string) : string;
      std::vector<uint32_t> components;
      bits.visit_components([&](uint32_t component) { components.push_back(component); });
      is_local_ &= algebra_ == Algebra::kMajorana ? components.size() == 1 : bits.count_factors() == 1;
      qubit_of_mode_.push_back(components.front() / 2);
      has_x_.push_back(std::ranges::any_of(mode.x, [](uint64_t word) { return word != 0; }));
    }
  }

  [[nodiscard]] bool keeps_weights(const ModePermutation& element) const {
    if (!is_local_ || (limits_.max_majorana_length && algebra_ != Algebra::kMajorana)) return false;
    std::vector<uint32_t> image_of_qubit(qubit_of_mode_.size() / 2, UINT32_MAX);
    for (size_t mode = 0; mode < qubit_of_mode_.size(); ++mode) {
      const uint32_t qubit = qubit_of_mode_[mode];
      const uint32_t image = qubit_of_mode_[element.images[mode]];
      const uint32_t other_image = std::exchange(image_of_qubit[qubit], image);
      const bool splits_qubit = other_image != UINT32_MAX && other_image != image;
      if (limits_.max_xy_weight && (splits_qubit || has_x_[mode] != has_x_[element.images[mode]])) return false;
      // The length of a Jordan-Wigner string depends on the distance between its qubits.
      if (limits_.max_weight && algebra_ == Algebra::kMajorana && image != qubit) return false;
    }
    return true;
  }

 private:
  Algebra algebra_;
  WeightLimits limits_;
  bool is_local_ = true;
  std::vector<uint32_t> qubit_of_mode_;
  std::vector<bool> has_x_;
};

}  // namespace

void restrict_to_invariant_subgroup(const Program& program, std::span<const OperationList> lists,
                                    std::vector<ModePermutation>& elements) {
  const auto keep_elements = [&](const auto& is_invariant) {
    elements.erase(std::remove_if(elements.begin() + 1, elements.end(), std::not_fn(is_invariant)), elements.end());
  };
  std::set<const Basis*> visited_bases = {nullptr};
  std::set<std::vector<ChannelKey>> visited_layers;
  for (const OperationList& list : lists) {
    for (const Operation& operation : *list) {
      if (elements.size() == 1) return;
      if (const auto* layer = std::get_if<NoiseLayer>(&operation)) {
        const auto [keys, is_new] = visited_layers.insert(list_channel_keys(*layer, elements.front().images.size()));
        const std::vector<ChannelKey>& channels = *keys;
        if (is_new) keep_elements([&](const ModePermutation& element) { return permutes_channels(element, channels); });
      } else if (const Basis* basis = std::get<Round>(operation).weight_basis.get();
                 visited_bases.insert(basis).second) {
        const WeightInvariance invariance(*basis, program.truncation.limits);
        keep_elements([&](const ModePermutation& element) { return invariance.keeps_weights(element); });
      }
    }
  }
}

}  // namespace paulimesh
