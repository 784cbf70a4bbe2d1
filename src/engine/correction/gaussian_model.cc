#include <algorithm>
#include <array>
#include <numeric>
#include <unordered_map>

#include <boost/pending/disjoint_sets.hpp>

#include "engine/correction/reference_model.h"

namespace paulimesh::correction {
namespace {

void rotate_pair(double cosine, double sine, double& first, double& second) {
  const double rotated_first = cosine * first + sine * second;
  second = cosine * second - sine * first;
  first = rotated_first;
}

class GaussianModel final : public ReferenceModel {
 public:
  explicit GaussianModel(std::span<const ModeList> groups) {
    algebra = Algebra::kMajorana;
    for (const ModeList& group : groups) model_modes.resize(model_modes.size() + group.size());
    for (const ModeList& group : groups) {
      const auto end = static_cast<uint32_t>(layouts.size() + group.size());
      for (const Mode program_mode : group) {
        const auto mode = static_cast<Mode>(layouts.size());
        model_modes[program_mode] = mode;
        program_modes.push_back(program_mode);
        layouts.push_back({static_cast<uint32_t>(group_starts_.size() - 1), entry_count - (mode + 1)});
        first_entries_.push_back(entry_count);
        entry_count += end - (mode + 1);
      }
      group_starts_.push_back(end);
    }
  }

  [[nodiscard]] std::optional<uint32_t> find_entry(std::span<const Mode> modes) const override {
    if (modes.empty()) return kIdentityEntry;
    if (modes.size() != 2 || layouts[modes[0]].group != layouts[modes[1]].group) return std::nullopt;
    return get_entry(modes[0], modes[1]);
  }

  void get_entry_modes(uint32_t entry, ModeList& modes) const override {
    modes.clear();
    if (entry == kIdentityEntry) return;
    const auto [first, second] = get_mode_pair(entry);
    modes.assign({first, second});
  }

  // A quartic generator is a product of two pairs in three ways: the Hartree, Fock and pairing terms. Other generators
  // have no mean field.
  [[nodiscard]] std::vector<MeanFieldRotation> decompose_gate(std::span<const Mode> generator) const override {
    if (const std::optional<uint32_t> entry = find_entry(generator)) return {{*entry, 1, {}}};
    std::vector<MeanFieldRotation> rotations;
    if (generator.size() != 4) return rotations;
    for (const auto& [partner, third, fourth] : {std::array{1, 2, 3}, {2, 1, 3}, {3, 1, 2}}) {
      const std::optional<uint32_t> first = find_entry(std::array{generator[0], generator[partner]});
      const std::optional<uint32_t> second = find_entry(std::array{generator[third], generator[fourth]});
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
    for (uint32_t other = group_starts_[group]; other < first; ++other) {
      rotate_pair(cosine, sine, state[get_entry(other, first)], state[get_entry(other, second)]);
    }
    // The covariance matrix is antisymmetric, and only the entries above its diagonal are stored.
    for (uint32_t other = first + 1; other < second; ++other) {
      rotate_pair(cosine, -sine, state[get_entry(first, other)], state[get_entry(other, second)]);
    }
    double* first_row = state.data() + get_entry(first, second + 1);
    double* second_row = state.data() + get_entry(second, second + 1);
    const size_t row_length = group_starts_[group + 1] - (second + 1);
    for (size_t index = 0; index < row_length; ++index) rotate_pair(cosine, sine, first_row[index], second_row[index]);
  }

 private:
  [[nodiscard]] uint32_t get_entry(uint32_t first, uint32_t second) const { return layouts[first].offset + second; }
  [[nodiscard]] std::array<Mode, 2> get_mode_pair(uint32_t entry) const {
    const auto first = static_cast<Mode>(std::ranges::upper_bound(first_entries_, entry) - first_entries_.begin() - 1);
    return {first, static_cast<Mode>(entry - layouts[first].offset)};
  }

  std::vector<uint32_t> group_starts_ = {0};
  std::vector<uint32_t> first_entries_;  // By mode.
};

}  // namespace

std::unique_ptr<ReferenceModel> make_gaussian_model(std::span<const CompiledGate* const> gates,
                                                    std::span<const ModeSignatures> initial_states) {
  const size_t mode_count = initial_states.front().size();
  boost::disjoint_sets_with_storage<> connected_modes(mode_count);
  for (const CompiledGate* gate : gates) {
    if (gate->generator.size() == 2) connected_modes.union_set<size_t>(gate->generator[0], gate->generator[1]);
  }
  for (const ModeSignatures& signatures : initial_states) {
    std::unordered_map<uint64_t, size_t> first_modes;
    for (size_t mode = 0; mode < mode_count; ++mode) {
      connected_modes.union_set(mode, first_modes.try_emplace(signatures[mode], mode).first->second);
    }
  }
  std::vector<ModeList> groups;
  std::unordered_map<size_t, size_t> group_indices;
  for (size_t mode = 0; mode < mode_count; ++mode) {
    const auto [group, is_new] = group_indices.try_emplace(connected_modes.find_set(mode), groups.size());
    if (is_new) groups.emplace_back();
    groups[group->second].push_back(static_cast<Mode>(mode));
  }
  return std::make_unique<GaussianModel>(groups);
}

}  // namespace paulimesh::correction
