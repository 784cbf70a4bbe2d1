#include "engine/layers/layer_parities.h"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <set>
#include <utility>

#include "pauli/parity_solver.h"

namespace paulimesh::layers {
namespace {

using ModeFlags = std::vector<uint8_t>;

// Returns sets of modes whose parities no gate changes. The first is empty.
std::vector<ModeFlags> list_conserved_sets(const ParitySolver& solver, size_t mode_count) {
  // Lattices have a few independent ones, and idle modes one each.
  constexpr uint64_t kMaxSetCount = 32;
  std::vector<uint64_t> free_values(mode_count);
  uint64_t set_count = 1;
  for (size_t mode = 0; mode < mode_count && set_count < kMaxSetCount; ++mode) {
    if (solver.is_free_variable(mode)) free_values[mode] = std::exchange(set_count, 2 * set_count);
  }
  const std::vector<uint64_t> solutions =
      solver.solve_homogeneous_system([&](uint64_t mode) { return free_values[mode]; });
  std::vector<ModeFlags> sets(set_count, ModeFlags(mode_count));
  for (uint64_t index = 0; index < set_count; ++index) {
    for (size_t mode = 0; mode < mode_count; ++mode) sets[index][mode] = std::popcount(solutions[mode] & index) % 2;
  }
  return sets;
}

size_t count_flagged_modes(const ModeList& modes, const ModeFlags& flags) {
  return std::ranges::count_if(modes, [&](Mode mode) { return flags[mode] != 0; });
}

// The same gates change all sums of `flags` and a conserved set. Returns that with the fewest images.
ModeList select_symmetric_modes(const matrix::OrbitHasher& hasher, const ModeFlags& flags,
                                std::span<const ModeFlags> conserved_sets) {
  std::vector<uint64_t> hashes(hasher.get_hash_count());
  std::vector<std::pair<size_t, ModeList>> choices;
  for (const ModeFlags& conserved_set : conserved_sets) {
    ModeList modes;
    for (size_t mode = 0; mode < flags.size(); ++mode) {
      if (flags[mode] != conserved_set[mode]) modes.push_back(static_cast<Mode>(mode));
    }
    hasher.hash_images(modes, hashes.data());
    choices.emplace_back(std::set(hashes.begin(), hashes.begin() + hasher.get_order()).size(), std::move(modes));
  }
  return std::ranges::min(choices).second;
}

}  // namespace

std::vector<ModeList> list_layer_parities(const matrix::OrbitHasher& hasher, std::span<const matrix::Layer> layers) {
  const size_t mode_count = hasher.get_orbits().get_mode_count();
  ParitySolver solver(mode_count);
  std::vector<const ModeList*> generators;
  for (const matrix::Layer& layer : layers) {
    for (const matrix::LayerStructure::Gate& gate : layer.structure->gates) {
      generators.push_back(&gate.generator);
      solver.add_equation(gate.generator);
    }
  }
  const std::vector<ModeFlags> conserved_sets = list_conserved_sets(solver, mode_count);
  std::set<std::vector<uint8_t>> gate_sets;  // Each has a flag for each gate.
  for (const matrix::Layer& layer : layers) {
    for (const ModeFlags& excluded_modes : conserved_sets) {
      // A step of second order has each gate twice.
      std::set<ModeList> changing_generators;
      for (const matrix::LayerStructure::Gate& gate : layer.structure->gates) {
        if (count_flagged_modes(gate.generator, excluded_modes) == 0) changing_generators.insert(gate.generator);
      }
      std::vector<uint8_t> gates(generators.size());
      for (size_t gate = 0; gate < generators.size(); ++gate)
        gates[gate] = changing_generators.count(*generators[gate]);
      if (!changing_generators.empty()) gate_sets.insert(std::move(gates));
    }
  }
  std::vector<ModeList> parities;
  for (const std::vector<uint8_t>& gates : gate_sets) {
    const ModeFlags flags = solver.solve_system(gates);
    const auto compute_change = [&](const ModeList* generator) { return count_flagged_modes(*generator, flags) % 2; };
    if (std::ranges::equal(generators, gates, {}, compute_change))
      parities.push_back(select_symmetric_modes(hasher, flags, conserved_sets));
  }
  return parities;
}

}  // namespace paulimesh::layers
