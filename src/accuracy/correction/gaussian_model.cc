#include <algorithm>
#include <array>
#include <numeric>
#include <unordered_map>
#include <utility>

#include <boost/pending/disjoint_sets.hpp>

#include "accuracy/correction/reference_model.h"
#include "base/cancellation.h"
#include "circuit/states/state_rotations.h"

namespace paulimesh::correction {
namespace {

// The ways to split four modes into two pairs: the index of the first mode's partner, and those of the other pair.
constexpr std::array<std::array<size_t, 3>, 3> kPairings = {{{1, 2, 3}, {2, 1, 3}, {3, 1, 2}}};

// Returns the modes of a quartic generator, or those of a cubic one followed by `auxiliary_mode`.
std::optional<std::array<size_t, 4>> list_quartic_modes(std::span<const Mode> generator, size_t auxiliary_mode) {
  if (generator.size() != 3 && generator.size() != 4) return std::nullopt;
  return {{generator[0], generator[1], generator[2], generator.size() == 4 ? generator[3] : auxiliary_mode}};
}

// A pair of modes within a group can have a value, which is a mean field on the other pair of a quartic generator.
// Merges groups until each such other pair is within a group too, since decompose_gate would omit its rotation.
void connect_mean_field_pairs(std::span<const CompiledGate* const> gates, size_t auxiliary_mode,
                              boost::disjoint_sets_with_storage<>& connected_modes,
                              const std::atomic<bool>* cancelled) {
  const auto are_connected = [&](size_t first, size_t second) {
    return connected_modes.find_set(first) == connected_modes.find_set(second);
  };
  for (bool has_merged = true; std::exchange(has_merged, false);) {
    for (const CompiledGate* gate : gates) {
      const auto quartic_modes = list_quartic_modes(gate->generator, auxiliary_mode);
      if (!quartic_modes) continue;
      check_cancellation(cancelled);
      const std::array<size_t, 4>& modes = *quartic_modes;
      for (const auto& [partner, third, fourth] : kPairings) {
        if (are_connected(modes[0], modes[partner]) == are_connected(modes[third], modes[fourth])) continue;
        connected_modes.union_set(modes[0], modes[partner]);
        connected_modes.union_set(modes[third], modes[fourth]);
        has_merged = true;
      }
    }
  }
}

// A string of odd length stands for its product with the auxiliary mode, which follows all others and belongs to the
// last group.
class GaussianModel final : public ReferenceModel {
 public:
  explicit GaussianModel(std::span<const ModeList> groups) {
    algebra = Algebra::kMajorana;
    for (const ModeList& group : groups) model_modes.resize(model_modes.size() + group.size());
    for (const ModeList& group : groups) {
      const auto end = static_cast<uint32_t>(layouts.size() + group.size() + (&group == &groups.back() ? 1 : 0));
      for (const Mode program_mode : group) {
        const auto mode = static_cast<Mode>(layouts.size());
        model_modes[program_mode] = mode;
        program_modes.push_back(program_mode);
        layouts.push_back({static_cast<uint32_t>(group_starts_.size() - 1), entry_count - (mode + 1),
                           &group == &groups.back() ? end - 1 : 0});
        first_entries_.push_back(entry_count);
        entry_count += end - (mode + 1);
      }
      group_starts_.push_back(end);
    }
  }

  [[nodiscard]] std::optional<uint32_t> find_entry(std::span<const Mode> modes) const override {
    if (modes.empty()) return kIdentityEntry;
    if (modes.size() > 2) return std::nullopt;
    return find_pair_entry(modes[0], modes.size() == 2 ? modes[1] : layouts.size());
  }

  void get_entry_modes(uint32_t entry, ModeList& modes) const override {
    modes.clear();
    if (entry == kIdentityEntry) return;
    const auto [first, second] = get_mode_pair(entry);
    modes.push_back(static_cast<Mode>(first));
    if (second != layouts.size()) modes.push_back(static_cast<Mode>(second));
  }

  // A quartic generator is a product of two pairs in three ways: the Hartree, Fock and pairing terms. Other generators
  // have no mean field.
  [[nodiscard]] std::vector<MeanFieldRotation> decompose_gate(std::span<const Mode> generator) const override {
    if (const std::optional<uint32_t> entry = find_entry(generator)) return {{*entry, 1, {}}};
    std::vector<MeanFieldRotation> rotations;
    const auto quartic_modes = list_quartic_modes(generator, layouts.size());
    if (!quartic_modes) return rotations;
    const std::array<size_t, 4>& modes = *quartic_modes;
    for (const auto& [partner, third, fourth] : kPairings) {
      const std::optional<uint32_t> first = find_pair_entry(modes[0], modes[partner]);
      const std::optional<uint32_t> second = find_pair_entry(modes[third], modes[fourth]);
      if (!first || !second) continue;
      const double sign = partner == 2 ? -1 : 1;
      rotations.push_back({*first, sign, {*second}});
      rotations.push_back({*second, sign, {*first}});
    }
    return rotations;
  }

  void rotate_state(uint32_t entry, double cosine, double sine, ReferenceState& state) const override {
    const auto [first, second] = get_mode_pair(entry);
    const uint32_t group = layouts[first].group;
    rotate_covariances(group_starts_[group], group_starts_[group + 1], first, second, cosine, sine,
                       [&](uint32_t row, uint32_t column) -> double& { return state[get_entry(row, column)]; });
  }

 private:
  [[nodiscard]] uint32_t get_entry(uint32_t first, uint32_t second) const { return layouts[first].offset + second; }
  [[nodiscard]] std::optional<uint32_t> find_pair_entry(size_t first, size_t second) const {
    if (second >= group_starts_[layouts[first].group + 1]) return std::nullopt;
    return get_entry(static_cast<uint32_t>(first), static_cast<uint32_t>(second));
  }
  [[nodiscard]] std::array<uint32_t, 2> get_mode_pair(uint32_t entry) const {
    const auto first =
        static_cast<uint32_t>(std::ranges::upper_bound(first_entries_, entry) - first_entries_.begin() - 1);
    return {first, entry - layouts[first].offset};
  }

  std::vector<uint32_t> group_starts_ = {0};
  std::vector<uint32_t> first_entries_;  // By mode.
};

}  // namespace

std::unique_ptr<ReferenceModel> make_gaussian_model(std::span<const CompiledGate* const> gates,
                                                    std::span<const ModeSignatures> initial_states,
                                                    std::span<const ModeSignatures> parities,
                                                    const CovarianceTest& has_covariance,
                                                    const std::atomic<bool>* cancelled) {
  const size_t mode_count = initial_states.front().size();
  const size_t auxiliary_mode = mode_count;
  boost::disjoint_sets_with_storage<> connected_modes(mode_count + 1);
  for (const CompiledGate* gate : gates) {
    const ModeList& modes = gate->generator;
    if (modes.size() <= 2) connected_modes.union_set<size_t>(modes[0], modes.size() == 2 ? modes[1] : auxiliary_mode);
  }
  for (const ModeSignatures& signatures : parities) {
    for (size_t mode = 0; mode < mode_count; ++mode) {
      if (signatures[mode] == 0) connected_modes.union_set(mode, auxiliary_mode);
    }
  }
  for (const ModeSignatures& signatures : initial_states) {
    std::unordered_map<uint64_t, size_t> first_modes;
    for (size_t mode = 0; mode < mode_count; ++mode) {
      connected_modes.union_set(mode, first_modes.try_emplace(signatures[mode], mode).first->second);
    }
  }
  // Equal parities are necessary for a covariance. They are not sufficient, since many conditions share one parity.
  for (size_t state_index = 0; state_index < parities.size(); ++state_index) {
    std::unordered_map<uint64_t, ModeList> earlier_modes;
    for (size_t mode = 0; mode < mode_count; ++mode) {
      check_cancellation(cancelled);
      ModeList& partners = earlier_modes[parities[state_index][mode]];
      for (const size_t partner : partners) {
        if (connected_modes.find_set(partner) != connected_modes.find_set(mode) &&
            has_covariance(state_index, static_cast<Mode>(partner), static_cast<Mode>(mode))) {
          connected_modes.union_set(partner, mode);
        }
      }
      partners.push_back(static_cast<Mode>(mode));
    }
  }
  connect_mean_field_pairs(gates, auxiliary_mode, connected_modes, cancelled);
  std::vector<ModeList> groups(1);
  std::unordered_map<size_t, size_t> group_indices = {{connected_modes.find_set(auxiliary_mode), 0}};
  for (size_t mode = 0; mode < mode_count; ++mode) {
    const auto [group, is_new] = group_indices.try_emplace(connected_modes.find_set(mode), groups.size());
    if (is_new) groups.emplace_back();
    groups[group->second].push_back(static_cast<Mode>(mode));
  }
  // A mode with a value leaves another one without a partner, and a mean field can rotate the two.
  ModeList last_group = std::exchange(groups.front(), {});
  for (ModeList& group : groups) {
    if (group.size() == 1) last_group.push_back(std::exchange(group, {}).front());
  }
  std::erase(groups, ModeList());
  groups.push_back(std::move(last_group));
  return std::make_unique<GaussianModel>(groups);
}

}  // namespace paulimesh::correction
