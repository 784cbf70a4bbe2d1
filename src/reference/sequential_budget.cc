#include "reference/sequential_budget.h"

#include <algorithm>
#include <cmath>

#include "base/arithmetic.h"
#include "pauli/mode_products.h"

namespace paulimesh {
namespace {

double sum_squares(const SequentialBudget::ValueMap& values) {
  uint64_t sum = 0;
  for (const auto& [modes, value] : values) sum += value * value;
  return static_cast<double>(sum);
}

}  // namespace

SequentialBudget::SequentialBudget(const Program& program, const matrix::OrbitHasher& hasher,
                                   const matrix::SelectionRule& rule)
    : hasher_(hasher), rule_(rule), algebra_(program.initial_basis->algebra), mapper_(hasher.get_orbits()) {
  double norm_squared = 0;
  for (const CompiledTerm& term : program.observable) norm_squared += term.coefficient * term.coefficient;
  const int shift = 29 - std::ilogb(std::sqrt(norm_squared));
  for (const CompiledTerm& term : program.observable)
    values_[term.modes] = std::lround(std::ldexp(term.coefficient, shift));
}

const SequentialBudget::Orbit& SequentialBudget::find_orbit(const ModeList& modes) {
  const auto [entry, is_new] = orbits_.try_emplace(modes);
  if (!is_new) return entry->second;
  const auto images = mapper_.list_orbit(modes);
  const auto get_hash = [&](const auto& image) { return hasher_.hash_string(image.first).first; };
  const bool vanishes = std::ranges::count(images, std::pair(modes, true)) != 0;
  entry->second = {std::ranges::min(images, {}, get_hash).first, vanishes ? 0 : static_cast<uint32_t>(images.size())};
  return entry->second;
}

std::vector<SequentialBudget::Branch> SequentialBudget::list_branches(const ModeList& modes,
                                                                      const std::vector<matrix::Layer>& layers) const {
  std::vector<Branch> branches;
  ModeList product;
  for (const matrix::Layer& layer : layers) {
    for (const matrix::LayerStructure::Gate& gate : layer.structure->gates) {
      const uint32_t exponent = multiply_mode_lists(algebra_, gate.generator, modes, product);
      if (exponent % 2 == 1)
        branches.push_back({product, exponent == 3 ? layer.get_angle(gate) : -layer.get_angle(gate)});
    }
  }
  return branches;
}

int SequentialBudget::compute_penalty(const ModeList& modes) const {
  std::set<Mode> counted_modes;
  for (const Mode mode : modes) counted_modes.insert(rule_.mode_sites[mode].first_mode);
  int penalty = 0;
  for (const Mode mode : counted_modes) penalty += rule_.mode_sites[mode].penalty;
  return std::min(penalty, rule_.max_penalty);
}

int SequentialBudget::compute_own_priority(const ModeList& modes, int64_t value) const {
  return matrix::kUnitPriority + matrix::compute_logarithm(std::abs(value)) - compute_penalty(modes);
}

std::map<ModeList, int> SequentialBudget::compute_priorities() {
  std::map<ModeList, int> priorities;
  std::set<std::pair<int, ModeList>> queue;
  for (const auto& [modes, value] : list_nonzero_values()) {
    if (find_orbit(modes).representative == modes)
      queue.emplace(priorities[modes] = compute_own_priority(modes, value), modes);
  }
  while (!queue.empty()) {
    const auto [priority, modes] = queue.extract(std::prev(queue.end())).value();
    for (const Branch& branch : list_branches(modes, totals_)) {
      const int magnitude = priority + compute_penalty(modes) +
                            matrix::compute_logarithm(std::min(0.7, rule_.growth_factor * std::abs(branch.angle)));
      const int inherited = std::min(magnitude - compute_penalty(branch.modes), priority - matrix::kMinPriorityDecay);
      const Orbit& orbit = find_orbit(branch.modes);
      if (orbit.size == 0 || magnitude < matrix::kUnitPriority + matrix::compute_logarithm(rule_.min_magnitude))
        continue;
      int& best = priorities[orbit.representative];
      if (inherited <= best) continue;
      queue.erase({best, orbit.representative});
      queue.emplace(best = inherited, orbit.representative);
    }
  }
  return priorities;
}

std::set<ModeList> SequentialBudget::choose_highest(const std::map<ModeList, int>& bins, uint64_t max_count) const {
  std::map<std::pair<int, uint64_t>, std::vector<ModeList>> ranks;
  for (const auto& [modes, bin] : bins)
    ranks[{-bin, mix_bits(hasher_.hash_string(modes).second) % matrix::kBinCount}].push_back(modes);
  std::set<ModeList> chosen;
  for (const auto& [rank, strings] : ranks) {
    if (chosen.size() + strings.size() > max_count) break;
    chosen.insert(strings.begin(), strings.end());
  }
  return chosen;
}

void SequentialBudget::select_strings() {
  const std::map<ModeList, int> priorities = compute_priorities();
  const ValueMap previous_values = list_nonzero_values();
  std::map<ModeList, int> scores = priorities;
  std::vector<int> descending_scores;
  for (auto& [modes, score] : scores) {
    if (previous_values.contains(modes))
      score = std::max(score, compute_own_priority(modes, previous_values.at(modes)) + rule_.retention_bonus);
    descending_scores.push_back(score);
  }
  std::ranges::sort(descending_scores, std::greater());
  const auto resolved_count = static_cast<uint64_t>(
      std::ranges::count_if(descending_scores, [&](int score) { return score >= rule_.min_resolved_score; }));
  const uint64_t max_count = std::min(rule_.max_term_count, std::max(rule_.max_unresolved_count, resolved_count));
  int threshold = scores.size() < max_count ? 0 : descending_scores[max_count - 1];
  if (resolved_count < rule_.max_term_count) threshold = std::min(threshold, rule_.min_resolved_score);
  threshold_ = threshold == 0 ? 0 : matrix::invert_logarithm(threshold - matrix::kUnitPriority);

  std::map<ModeList, int> selected;
  for (const ModeList& modes : choose_highest(scores, max_count))
    selected[modes] = std::max(priorities.at(modes), threshold - 1);
  const bool is_limited_by_rounding =
      threshold != 0 && threshold <= rule_.min_resolved_score && rule_.max_term_count > rule_.max_unresolved_count;
  const uint64_t usable_count = is_limited_by_rounding ? selected.size() : rule_.max_term_count;
  const auto source_count =
      static_cast<uint64_t>(std::ceil(rule_.source_fraction * usable_count)) + (usable_count - selected.size()) / 4;
  const std::set<ModeList> sources = choose_highest(selected, std::max(source_count, rule_.min_source_count));
  values_.clear();
  sources_.clear();
  for (const auto& [representative, priority] : selected) {
    for (const auto& [modes, is_negative] : mapper_.list_orbit(representative)) {
      values_[modes] = previous_values.contains(modes) ? previous_values.at(modes) : 0;
      if (sources.contains(representative)) sources_.insert(modes);
    }
  }
}

bool SequentialBudget::is_pair_kept(const ModeList& left, const ModeList& right) const {
  return values_.contains(right) && (sources_.contains(left) || sources_.contains(right));
}

void SequentialBudget::compute_absorption_rates() {
  constexpr double kUnit = 0x1p-36;
  absorption_rates_.clear();
  max_angle_norm_ = 0;
  for (const auto& [modes, value] : values_) {
    double all_squares = 0;
    double dropped_squares = 0;
    double dropped_magnitudes = 0;
    for (const Branch& branch : list_branches(modes, totals_)) {
      const double square = std::ceil(branch.angle * branch.angle / kUnit);
      all_squares += square;
      const bool cancels = sources_.contains(modes) && find_orbit(branch.modes).size == 0;
      if (cancels || is_pair_kept(modes, branch.modes)) continue;
      dropped_squares += square;
      dropped_magnitudes += std::ceil(std::abs(branch.angle) / kUnit);
    }
    const double size = find_orbit(modes).size;
    const double rate = dropped_squares == 0 ? 0
                                             : std::min(size * dropped_squares / std::sqrt(all_squares * kUnit),
                                                        size * dropped_magnitudes);
    absorption_rates_[modes] = 1.25 * kUnit * rate / size;
    max_angle_norm_ = std::max(max_angle_norm_, std::sqrt(all_squares * kUnit));
  }
}

void SequentialBudget::begin_window(const matrix::Window& window) {
  totals_ = window.totals;
  while (sum_squares(values_) != 0 && sum_squares(values_) < 0x1p57) {
    for (auto& [modes, value] : values_) value *= 2;
  }
  select_strings();
  compute_absorption_rates();
}

SequentialBudget::ValueMap SequentialBudget::compute_taylor_term(const matrix::Layer& layer, double angle_unit,
                                                                 double part_count, int order,
                                                                 const ValueMap& operands) {
  const bool rounds_operands = rule_.max_term_count >= rule_.min_rounding_term_count;
  int64_t divisor = 1;
  while (rounds_operands && 4 * static_cast<double>(divisor) <= std::min(threshold_, 0x1p20)) divisor *= 2;
  ValueMap sums;
  for (const auto& [modes, value] : operands) {
    const int64_t operand = divisor * std::llround(static_cast<double>(value) / static_cast<double>(divisor));
    for (const Branch& branch : list_branches(modes, {layer})) {
      if (order <= 2 ? is_pair_kept(modes, branch.modes) : sources_.contains(modes) && sources_.contains(branch.modes))
        sums[branch.modes] += std::llround(branch.angle / (angle_unit * part_count)) * operand;
    }
  }
  for (auto& [modes, sum] : sums) {
    const uint32_t size = find_orbit(modes).size;
    sum = std::llrint(static_cast<double>(sum * size) * (angle_unit / order * (1.0F / static_cast<float>(size))));
  }
  std::erase_if(sums, [](const auto& term) { return term.second == 0; });
  return sums;
}

void SequentialBudget::apply_layer(const matrix::Layer& layer) {
  const matrix::Layer& total = *std::ranges::find(totals_, layer.structure, &matrix::Layer::structure);
  double share = 0;
  for (size_t index = 0; index < layer.angles.size(); ++index)
    share = std::max(share, std::abs(layer.angles[index]) / total.angles[index]);
  const double part_count = std::ceil(max_angle_norm_ * share / 0.5);
  const double tolerance = std::clamp(0.5 * threshold_, 1.0, 0x1p14);
  for (int part = 0; part < part_count; ++part) {
    const double angle_unit =
        std::ldexp(1, std::ilogb(max_angle_norm_ * (share / part_count) * hasher_.get_order()) - 30);
    ValueMap term = list_nonzero_values();
    for (int order = 1;; ++order) {
      const double previous_norm = std::sqrt(sum_squares(term));
      term = compute_taylor_term(layer, angle_unit, part_count, order, term);
      for (const auto& [modes, value] : term) values_[modes] += value;
      const double norm = std::sqrt(sum_squares(term));
      if (order >= 2 && norm * norm * order <= tolerance * previous_norm * (order + 1)) break;
    }
  }
}

void SequentialBudget::apply_absorption(double share) {
  for (auto& [modes, value] : values_) {
    const float rate = absorption_rates_.at(modes) * static_cast<float>(share);
    const float excess = rate + 0.5F * rate * rate;
    value -= std::llrint(static_cast<double>(value) * (excess / (1 + excess)));
  }
}

SequentialBudget::ValueMap SequentialBudget::list_nonzero_values() const {
  ValueMap values = values_;
  std::erase_if(values, [](const auto& term) { return term.second == 0; });
  return values;
}

}  // namespace paulimesh
