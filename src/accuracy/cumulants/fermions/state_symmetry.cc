#include "accuracy/cumulants/fermions/state_symmetry.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <optional>
#include <set>

#include "base/arithmetic.h"
#include "pauli/parity_solver.h"

namespace paulimesh::cumulants::fermions {
namespace {

// Of the pairs, and of the quartets. An undetected asymmetry far from the observable only makes the reference coarser.
constexpr size_t kMaxComparedCumulantCount = 4096;
constexpr float kCumulantTolerance = 1e-5F;

ModeList list_modes(Block block) {
  std::ranges::sort(block.modes);
  return {block.modes.begin(), block.modes.begin() + static_cast<ptrdiff_t>(block.get_length())};
}

std::vector<ModeList> list_generators(const Couplings& couplings) {
  std::vector<ModeList> generators;
  for (size_t index = 0; index < couplings.hops.size(); ++index) {
    const auto mode = static_cast<Mode>(index);
    for (const Hop& hop : couplings.hops[mode]) {
      if (mode < hop.target) generators.push_back({mode, hop.target});
    }
    for (const auto& [targets, angle, variance] : couplings.interactions[mode]) {
      if (mode < targets[0]) generators.push_back({mode, targets[0], targets[1], targets[2]});
    }
  }
  return generators;
}

// Program::symmetry lists one choice of signs for each permutation. This finds a choice that fixes the state.
class SignSolver {
 public:
  SignSolver(const Program& program, std::vector<ModeList> generators, std::span<const Cumulant> cumulants)
      : equations_(std::move(generators)),
        generator_count_(equations_.size()),
        solver_(program.initial_basis->modes.size()) {
    for (const CompiledTerm& term : program.observable) equations_.push_back(term.modes);
    std::array<size_t, 2> counts{};
    for (const Cumulant& cumulant : cumulants) {
      if (++counts[cumulant.block.is_pair() ? 0 : 1] > kMaxComparedCumulantCount) continue;
      cumulants_.push_back(cumulant);
      equations_.push_back(list_modes(cumulant.block));
    }
    for (const ModeList& equation : equations_) solver_.add_equation(equation);
  }

  // Returns `element` with signs under which the gates, the observable and the state are invariant.
  std::optional<ModePermutation> adjust_signs(ModePermutation element, InitialCumulants& state) const {
    std::vector<uint8_t> right_sides(generator_count_);
    right_sides.resize(equations_.size() - cumulants_.size(), element.negates_observable ? 1 : 0);
    for (const auto& [block, value] : cumulants_) {
      float sign = 1;
      const float image_value = state.compute_cumulant(map_block(element, block, sign));
      if (std::abs(std::abs(image_value) - std::abs(value)) > kCumulantTolerance * std::abs(value)) return std::nullopt;
      right_sides.push_back((sign * image_value < 0) != (value < 0) ? 1 : 0);
    }
    const std::vector<uint8_t> flips = solver_.solve_system(right_sides);
    for (size_t index = 0; index < equations_.size(); ++index) {
      for (const Mode mode : equations_[index]) right_sides[index] ^= flips[mode];
      if (right_sides[index] != 0) return std::nullopt;
    }
    for (size_t mode = 0; mode < flips.size(); ++mode) element.is_negated[mode] ^= flips[mode];
    element.negates_observable = false;
    return element;
  }

 private:
  std::vector<ModeList> equations_;  // The generators, the terms of the observable, and `cumulants_`.
  size_t generator_count_;
  std::vector<Cumulant> cumulants_;
  ParitySolver solver_;
};

ModeList compose_images(const ModeList& outer, ModeList inner) {
  for (Mode& mode : inner) mode = outer[mode];
  return inner;
}

// Returns a subgroup of `elements` of at most kMaxTableGroupOrder elements, which no further element can extend.
std::vector<ModePermutation> choose_subgroup(std::vector<ModePermutation> elements) {
  std::vector<ModeList> generators;
  std::vector<ModeList> members{elements.front().images};
  for (const ModePermutation& element : elements) {
    if (2 * members.size() > kMaxTableGroupOrder) break;
    if (std::ranges::find(members, element.images) != members.end()) continue;
    generators.push_back(element.images);
    std::vector<ModeList> closure = members;
    for (size_t index = 0; index < closure.size() && closure.size() <= kMaxTableGroupOrder; ++index) {
      for (const ModeList& generator : generators) {
        ModeList product = compose_images(generator, closure[index]);
        if (std::ranges::find(closure, product) == closure.end()) closure.push_back(std::move(product));
      }
    }
    // Beyond kMaxComparedCumulantCount, `elements` need not be closed.
    const auto is_element = [&](const ModeList& images) {
      return std::ranges::find(elements, images, &ModePermutation::images) != elements.end();
    };
    if (closure.size() <= kMaxTableGroupOrder && std::ranges::all_of(closure, is_element)) {
      members = std::move(closure);
    } else {
      generators.pop_back();
    }
  }
  std::erase_if(elements,
                [&](const auto& element) { return std::ranges::find(members, element.images) == members.end(); });
  return elements;
}

std::vector<ModePermutation> list_coset_representatives(std::span<const ModePermutation> group,
                                                        std::span<const ModePermutation> subgroup) {
  std::vector<ModePermutation> representatives;
  std::set<ModeList> covered;
  for (const ModePermutation& element : group) {
    if (covered.contains(element.images)) continue;
    representatives.push_back(element);
    for (const ModePermutation& member : subgroup) covered.insert(compose_images(member.images, element.images));
  }
  return representatives;
}

}  // namespace

Block map_block(const ModePermutation& element, Block block, float& sign) {
  for (Mode& mode : std::span(block.modes).first(block.get_length())) {
    if (element.is_negated[mode] != 0) sign = -sign;
    mode = element.images[mode];
  }
  return block;
}

StateSymmetry::StateSymmetry(const Program& program, const Couplings& couplings, InitialCumulants& state,
                             std::span<const Cumulant> cumulants) {
  const size_t mode_count = couplings.hops.size();
  const std::vector<ModeList> generators = list_generators(couplings);
  std::vector<ModePermutation> stabilizer{{ModeList(mode_count), std::vector<uint8_t>(mode_count)}};
  std::iota(stabilizer[0].images.begin(), stabilizer[0].images.end(), 0);
  coset_representatives = stabilizer;
  if (program.symmetry.get_order() > 1) {
    const SignSolver solver(program, generators, cumulants);
    for (const ModePermutation& element : std::span(program.symmetry.elements).subspan(1)) {
      if (auto adjusted = solver.adjust_signs(element, state)) stabilizer.push_back(std::move(*adjusted));
    }
    coset_representatives = list_coset_representatives(program.symmetry.elements, stabilizer);
  }
  table_group = choose_subgroup(std::move(stabilizer));

  // A moment is nonzero only if its modes are a sum, modulo 2, of generators and of blocks with an initial value.
  std::vector<uint64_t> charges;
  ParitySolver solver(mode_count);
  const auto update_charges = [&] {
    charges = solver.solve_homogeneous_system([](uint64_t mode) { return mix_bits(mode + 1); });
  };
  for (const ModeList& generator : generators) solver.add_equation(generator);
  update_charges();
  for (const ModePermutation& element : table_group) {
    for (const Cumulant& cumulant : cumulants) {
      float sign = 1;
      const Block image = map_block(element, cumulant.block, sign);
      uint64_t charge = 0;
      for (const Mode mode : std::span(image.modes).first(image.get_length())) charge ^= charges[mode];
      if (charge != 0 && solver.add_equation(list_modes(image))) update_charges();
    }
  }
  // Any linear function of the charges is conserved too.
  if (std::set(charges.begin(), charges.end()).size() > kModeClassCount) {
    for (uint64_t& charge : charges) charge %= kModeClassCount;
  }
  std::map<uint64_t, uint8_t> classes;
  for (const uint64_t charge : charges) {
    mode_classes.push_back(classes.emplace(charge, classes.size()).first->second);
    class_charges[mode_classes.back()] = charge;
  }
}

}  // namespace paulimesh::cumulants::fermions
