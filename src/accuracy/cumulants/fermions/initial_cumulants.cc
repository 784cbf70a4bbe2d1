#include "accuracy/cumulants/fermions/initial_cumulants.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <unordered_map>
#include <unordered_set>

#include "engine/kernels/evaluator.h"

namespace paulimesh::cumulants::fermions {
namespace {

constexpr float kMinInitialCumulant = 1e-6F;
// On a square lattice with spin, this includes the modes of the four neighboring sites.
constexpr size_t kMaxNeighborhoodSize = 32;

// Returns `center` and the modes that the fewest gates connect to it.
ModeList list_neighborhood(const Couplings& couplings, Mode center) {
  ModeList modes{center};
  const auto add_mode = [&](Mode mode) {
    if (modes.size() < kMaxNeighborhoodSize && std::ranges::find(modes, mode) == modes.end()) modes.push_back(mode);
  };
  for (size_t index = 0; index < modes.size(); ++index) {  // NOLINT(modernize-loop-convert): the loop appends modes.
    for (const Interaction& interaction : couplings.interactions[modes[index]])
      std::ranges::for_each(interaction.targets, add_mode);
    for (const Hop& hop : couplings.hops[modes[index]]) add_mode(hop.target);
  }
  return modes;
}

}  // namespace

struct InitialCumulants::Oracle {
  Oracle(const Program& program, const Basis& basis, size_t index) : evaluator(basis, program), state_index(index) {}

  Evaluator evaluator;
  size_t state_index;
  PauliString product;
};

InitialCumulants::InitialCumulants(const Program& program, const Basis& basis, size_t state_index)
    : oracle_(std::make_unique<Oracle>(program, basis, state_index)),
      parity_words_(oracle_->evaluator.get_checks_by_mode()[state_index]) {}

InitialCumulants::~InitialCumulants() = default;

double InitialCumulants::compute_moment(std::span<const Mode> modes) {
  uint64_t parities = 0;
  for (const Mode mode : modes) parities ^= parity_words_[mode];
  if (parities != 0) return 0;
  // Distinct modes anticommute, so their product in any order is antisymmetric.
  oracle_->evaluator.get_basis().multiply_modes(modes, oracle_->product);
  return get_moment_sign(modes.size()) * oracle_->evaluator.get_expectation(oracle_->product, oracle_->state_index);
}

float InitialCumulants::compute_cumulant(const Block& block) {
  double value = compute_moment({block.modes.data(), block.get_length()});
  if (block.is_pair()) return static_cast<float>(value);
  for (size_t partner = 1; partner < 4; ++partner) {
    const double factor = compute_moment(std::array{block.modes[0], block.modes[partner]});
    if (factor != 0)
      value -= factor * compute_moment(std::array{block.modes[partner % 3 + 1], block.modes[(partner + 1) % 3 + 1]});
  }
  return static_cast<float>(value);
}

void InitialCumulants::examine_block(Block block, std::vector<Cumulant>& cumulants) {
  std::ranges::sort(block.modes);
  const float value = compute_cumulant(block);
  if (std::abs(value) > kMinInitialCumulant) cumulants.push_back({block, value});
}

void InitialCumulants::list_pairs(std::span<const Mode> modes, size_t max_count, std::vector<Cumulant>& cumulants) {
  std::unordered_map<uint64_t, ModeList> classes;
  size_t count = 0;
  for (const Mode mode : modes) {
    ModeList& partners = classes[parity_words_[mode]];
    count += partners.size();
    if (count > max_count) return;
    for (const Mode partner : partners) examine_block(Block::make_pair(partner, mode), cumulants);
    partners.push_back(mode);
  }
}

// Examines the quartets of four distinct words, such as the stabilizers of a singlet.
void InitialCumulants::list_parity_quartets(std::span<const Mode> modes, size_t max_count,
                                            std::vector<Cumulant>& cumulants) {
  // Each quartet is found once, as the pair of its first two `modes` and the pair of its last two.
  std::unordered_multimap<uint64_t, std::array<Mode, 2>> pairs;
  modes = modes.first(std::min(modes.size(), static_cast<size_t>(std::sqrt(2.0 * static_cast<double>(max_count)))));
  std::vector<Block> blocks;
  size_t count = 0;
  for (size_t third = 0; third < modes.size(); ++third) {
    const uint64_t word = parity_words_[modes[third]];
    blocks.clear();
    for (const Mode fourth : modes.subspan(third + 1)) {
      const auto [begin, end] = pairs.equal_range(word ^ parity_words_[fourth]);
      for (auto entry = begin; entry != end; ++entry) {
        if (++count > max_count) return;
        const auto [first, second] = entry->second;
        if (parity_words_[first] != word && parity_words_[second] != word)
          blocks.push_back({{first, second, modes[third], fourth}});
      }
    }
    std::ranges::sort(blocks, {}, &Block::get_bits);
    for (const Block& block : blocks) examine_block(block, cumulants);
    for (const Mode first : modes.first(third)) {
      if (parity_words_[first] != word) pairs.emplace(parity_words_[first] ^ word, std::array{first, modes[third]});
    }
  }
}

void InitialCumulants::list_nearby_quartets(const Couplings& couplings, std::span<const Mode> modes, size_t max_count,
                                            std::vector<Cumulant>& cumulants) {
  std::unordered_set<uint64_t> examined;
  for (const Cumulant& cumulant : cumulants) examined.insert(cumulant.block.get_bits());
  max_count += examined.size();
  for (const Mode center : modes) {
    const ModeList neighbors = list_neighborhood(couplings, center);
    for (size_t fourth = 3; fourth < neighbors.size() && examined.size() < max_count; ++fourth) {
      for (size_t third = 2; third < fourth; ++third) {
        const uint64_t word =
            parity_words_[center] ^ parity_words_[neighbors[third]] ^ parity_words_[neighbors[fourth]];
        for (size_t second = 1; second < third; ++second) {
          if (parity_words_[neighbors[second]] != word) continue;
          Block block{{center, neighbors[second], neighbors[third], neighbors[fourth]}};
          std::ranges::sort(block.modes);
          if (examined.insert(block.get_bits()).second) examine_block(block, cumulants);
        }
      }
    }
  }
}

std::vector<Cumulant> InitialCumulants::list_cumulants(const Couplings& couplings, std::span<const float> mode_weights,
                                                       size_t max_candidate_count) {
  ModeList modes(mode_weights.size());
  std::iota(modes.begin(), modes.end(), 0);
  std::erase_if(modes, [&](Mode mode) { return mode_weights[mode] == 0; });
  std::ranges::stable_sort(modes, std::greater(), [&](Mode mode) { return mode_weights[mode]; });
  std::vector<Cumulant> cumulants;
  list_pairs(modes, max_candidate_count, cumulants);
  // A pure state whose modes all have a partner of magnitude 1 is Gaussian.
  const auto is_unit_pair = [](const Cumulant& cumulant) { return std::abs(cumulant.value) == 1; };
  if (2 * static_cast<size_t>(std::ranges::count_if(cumulants, is_unit_pair)) == modes.size()) return cumulants;
  list_parity_quartets(modes, max_candidate_count, cumulants);
  list_nearby_quartets(couplings, modes, max_candidate_count, cumulants);
  return cumulants;
}

}  // namespace paulimesh::cumulants::fermions
