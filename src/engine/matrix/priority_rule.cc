#include "engine/matrix/priority_rule.h"

#include <map>

#include "engine/matrix/matrix_operator.h"

namespace paulimesh::matrix {
namespace {

// These constants belong to kArithmeticVersion. journal/term-budget.md and journal/late-errors.md have the measurements
// behind them.
constexpr int kMajoranaPenalty = 32;
constexpr int kQubitPenalty = 21;
constexpr int kInteractingSitePenalty = 48;

// Returns the generators of 4 modes that share no mode with another generator of more than 2 modes. Only the first
// repetition counts, so that the result does not depend on `repeat`.
std::vector<ModeList> list_isolated_interactions(const Program& program) {
  std::vector<const ModeList*> generators(program.initial_basis->modes.size());  // By mode.
  std::vector<bool> is_shared(generators.size());
  for (const GrowthStep& step : get_first_repetition(program)) {
    for (const Operation& operation : *step.operations) {
      const Round* round = std::get_if<Round>(&operation);
      if (round == nullptr) continue;
      for (const CompiledGate& gate : round->gates) {
        if (gate.generator.size() <= 2) continue;
        for (const Mode mode : gate.generator) {
          if (generators[mode] != nullptr && *generators[mode] != gate.generator) is_shared[mode] = true;
          generators[mode] = &gate.generator;
        }
      }
    }
  }
  std::vector<ModeList> interactions;
  for (size_t mode = 0; mode < generators.size(); ++mode) {
    const ModeList* generator = generators[mode];
    if (generator != nullptr && generator->size() == 4 && generator->front() == mode &&
        std::ranges::none_of(*generator, [&](Mode member) { return is_shared[member]; }))
      interactions.push_back(*generator);
  }
  return interactions;
}

}  // namespace

SelectionRule make_selection_rule(const Program& program) {
  const Basis& basis = *program.initial_basis;
  SelectionRule rule;
  rule.max_term_count = program.truncation.max_term_count.value();
  for (size_t mode = 0; mode < basis.modes.size(); ++mode) {
    rule.mode_sites.push_back(
        basis.algebra == Algebra::kPauli
            ? ModeSite{static_cast<Mode>(mode / 2 * 2), static_cast<uint8_t>(1U << mode % 2), 2, kQubitPenalty}
            : ModeSite{static_cast<Mode>(mode), 1, 1, kMajoranaPenalty});
  }
  if (basis.algebra == Algebra::kPauli) return rule;
  for (const ModeList& site : list_isolated_interactions(program)) {
    for (size_t index = 0; index < site.size(); ++index)
      rule.mode_sites[site[index]] = {site.front(), static_cast<uint8_t>(1U << index), 4, kInteractingSitePenalty};
  }
  return rule;
}

std::vector<SiteChange> list_site_changes(const SelectionRule& rule, std::span<const Mode> generator) {
  std::map<Mode, uint16_t> site_bits;
  for (const Mode mode : generator) site_bits[rule.mode_sites[mode].first_mode] |= rule.mode_sites[mode].bit;
  std::vector<SiteChange> changes;
  changes.reserve(site_bits.size() + 1);
  for (const auto& [first_mode, bits] : site_bits)
    changes.push_back({first_mode, bits, rule.mode_sites[first_mode].penalty});
  changes.resize(changes.size() + changes.size() % 2);
  return changes;
}

int bound_penalty_decrease(const SelectionRule& rule, Algebra algebra, std::span<const Mode> generator) {
  int sum = 0;
  for (const SiteChange& change : list_site_changes(rule, generator)) sum += change.penalty;
  if (algebra != Algebra::kMajorana || generator.size() % 2 != 0) return sum;
  // An even product of Majorana operators commutes with a string that contains it. So the branch gains a mode, whose
  // site stays occupied, or becomes occupied if it has no other mode.
  int least_loss = INT32_MAX;
  for (const Mode mode : generator) {
    const int penalty = rule.mode_sites[mode].penalty;
    least_loss = std::min(least_loss, rule.mode_sites[mode].mode_count == 1 ? 2 * penalty : penalty);
  }
  return std::max(sum - least_loss, 0);
}

}  // namespace paulimesh::matrix
