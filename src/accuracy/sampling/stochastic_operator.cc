#include "accuracy/sampling/stochastic_operator.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <deque>

#include "accuracy/correction/term_sampler.h"
#include "base/cancellation.h"
#include "pauli/mode_products.h"

namespace paulimesh::sampling {
namespace {

constexpr uint64_t kRandomIncrement = 0x9e3779b97f4a7c15;
constexpr double kModesPerUnitSize = 32;
// In the units of StochasticOperator::get_work.
constexpr double kBranchTestWork = 1.0 / 32;
constexpr double kStateEvaluationWork = 1.0 / 4;
constexpr size_t kMaxThresholdIterationCount = 32;
constexpr double kThresholdConvergence = 0.95;

double compute_string_size(size_t length) { return std::max(static_cast<double>(length) / kModesPerUnitSize, 1.0); }

uint64_t hash_modes(std::span<const Mode> modes) {
  uint64_t hash = 0;
  for (const Mode mode : modes) hash ^= mix_bits((mode + uint64_t{1}) * kRandomIncrement);
  return hash;
}

// Strings that a stage creates. At the threshold t, their expected size is at most min(`max_size`, `mass` / t).
struct StringGroup {
  double mass = 0;
  double max_size = 0;
};

// Returns a threshold at which `groups` have a size of at most `max_size`. It is 0 if they all fit. Each iteration
// lowers a valid threshold, by giving the size that the complete groups do not need to the others.
double solve_threshold(std::span<const StringGroup> groups, double max_size) {
  double threshold = HUGE_VAL;
  for (size_t iteration = 0; iteration < kMaxThresholdIterationCount; ++iteration) {
    double complete_size = 0;
    double sampled_mass = 0;
    for (const StringGroup& group : groups) {
      const bool is_complete = group.mass >= threshold * group.max_size;
      complete_size += is_complete ? group.max_size : 0;
      sampled_mass += is_complete ? 0 : group.mass;
    }
    if (complete_size >= max_size) break;
    const double previous_threshold = std::exchange(threshold, sampled_mass / (max_size - complete_size));
    if (threshold == 0 || threshold > kThresholdConvergence * previous_threshold) break;
  }
  return threshold;
}

}  // namespace

// Expands the terms through one stage, depth first, and merges equal strings.
class StochasticOperator::StageExpansion {
 public:
  StageExpansion(StochasticOperator& source, const BranchingStage& stage, double max_size)
      : source_(source), stage_(stage), output_(*source.budget_), slots_(*source.budget_) {
    choose_threshold(max_size);
  }

  TermList expand_terms() {
    for (const Term& term : source_.list_.terms) {
      if (term.coefficient.value == 0) continue;
      check_cancellation(source_.cancelled_);
      expand_string(source_.list_.get_modes(term), term.hash, term.coefficient, 0, 0);
    }
    source_.work_ += kBranchTestWork * static_cast<double>(branch_count_);
    return std::move(output_);
  }

 private:
  void choose_threshold(double max_size) {
    Buffer<StringGroup> groups(*source_.budget_);
    groups.reserve_tight_tail(2 * source_.list_.terms.size());
    double complete_size = 0;
    for (const Term& term : source_.list_.terms) {
      if (term.coefficient.value == 0) continue;
      double branch_l1 = 0;
      double string_count = 1;
      size_t factor_length = 0;
      const double factor =
          stage_.apply_entries(source_.list_.get_modes(term), 0, [&](const BranchingStage::Branch& branch) {
            branch_l1 = branch_l1 * branch.l1_growth + std::abs(branch.amplitude);
            string_count = std::min(2 * string_count, 2 * max_size);
            factor_length = std::max(factor_length, branch.factor->size());
          });
      const double magnitude = std::abs(term.coefficient.value);
      const double size = compute_string_size(term.length);
      const double branch_size = compute_string_size(term.length + factor_length);
      groups.push_back({magnitude * std::abs(factor) * size, size});
      if (string_count > 1) groups.push_back({magnitude * branch_l1 * branch_size, (string_count - 1) * branch_size});
      complete_size += size + (string_count - 1) * branch_size;
    }
    threshold_ = complete_size <= max_size ? 0 : solve_threshold({groups.data(), groups.size()}, max_size);
    slots_.assign_zeros(std::bit_ceil(static_cast<size_t>(2 * std::min(complete_size, max_size)) + 2));
  }

  // Returns `coefficient`, or its random rounding to 0 or to the threshold.
  RandomCoefficient round_coefficient(RandomCoefficient coefficient) {
    const double magnitude = std::abs(coefficient.value);
    if (magnitude >= threshold_ || magnitude == 0) return coefficient;
    source_.max_threshold_ = std::max(source_.max_threshold_, threshold_);
    const double uniform = correction::convert_to_uniform(mix_bits(source_.random_state_ += kRandomIncrement));
    if (uniform * threshold_ >= magnitude) return {};
    // The surviving string also carries the variance of those that are rounded to 0.
    const double variance = coefficient.variance + magnitude * (threshold_ - magnitude);
    return {std::copysign(threshold_, coefficient.value), variance * (threshold_ / magnitude)};
  }

  void expand_string(std::span<const Mode> modes, uint64_t hash, RandomCoefficient coefficient, uint32_t first_index,
                     size_t depth) {
    source_.work_ += compute_string_size(modes.size());
    const double factor = stage_.apply_entries(modes, first_index, [&](const BranchingStage::Branch& branch) {
      ++branch_count_;
      const RandomCoefficient rounded = round_coefficient(coefficient.multiply_by(branch.amplitude));
      if (rounded.value == 0) return;
      if (depth == products_.size()) products_.emplace_back();
      ModeList& product = products_[depth];
      const double sign = multiply_strings(*branch.factor, modes, product);
      expand_string(product, hash ^ hash_modes(*branch.factor), rounded.multiply_by(sign), branch.next_index,
                    depth + 1);
    });
    const RandomCoefficient rounded = round_coefficient(coefficient.multiply_by(factor));
    if (rounded.value != 0) add_string(modes, hash, rounded);
  }

  // Returns the sign of `product` in `factor` times `modes`, times i if those anticommute.
  double multiply_strings(std::span<const Mode> factor, std::span<const Mode> modes, ModeList& product) const {
    const Algebra algebra = source_.algebra_;
    const auto get_exponent = [&](std::span<const Mode> list) { return has_imaginary_phase(algebra, list) ? 1U : 0U; };
    product.resize(factor.size() + modes.size());
    const auto [length, exchange_count] = merge_modes(algebra, factor, modes, product.data());
    product.resize(length);
    const uint32_t exponent = get_exponent(factor) + get_exponent(modes) - get_exponent(product) + 2 * exchange_count;
    return ((exponent + exponent % 2) & 2) != 0 ? -1 : 1;
  }

  void add_string(std::span<const Mode> modes, uint64_t hash, RandomCoefficient coefficient) {
    const size_t mask = slots_.size() - 1;
    size_t slot = mix_bits(hash) & mask;
    for (; slots_[slot] != 0; slot = (slot + 1) & mask) {
      Term& term = output_.terms[slots_[slot] - 1];
      if (term.hash != hash || !std::ranges::equal(output_.get_modes(term), modes)) continue;
      term.coefficient.add_coefficient(coefficient);
      return;
    }
    output_.append_term(hash, coefficient, modes);
    slots_[slot] = static_cast<uint32_t>(output_.terms.size());
    if (4 * output_.terms.size() > 3 * slots_.size()) grow_index();
  }

  void grow_index() {
    slots_.assign_zeros(2 * slots_.size());
    const size_t mask = slots_.size() - 1;
    for (uint32_t index = 0; index < output_.terms.size(); ++index) {
      size_t slot = mix_bits(output_.terms[index].hash) & mask;
      while (slots_[slot] != 0) slot = (slot + 1) & mask;
      slots_[slot] = index + 1;
    }
  }

  StochasticOperator& source_;
  const BranchingStage& stage_;
  TermList output_;
  Buffer<uint32_t> slots_;         // An index of `output_` plus 1, or 0.
  std::deque<ModeList> products_;  // By depth.
  double threshold_ = 0;
  uint64_t branch_count_ = 0;
};

void StochasticOperator::TermList::append_term(uint64_t hash, RandomCoefficient coefficient,
                                               std::span<const Mode> term_modes) {
  terms.push_back({hash, coefficient, static_cast<uint32_t>(modes.size()), static_cast<uint32_t>(term_modes.size())});
  modes.set_end(std::ranges::copy(term_modes, modes.reserve_tail(term_modes.size())).out);
}

StochasticOperator::StochasticOperator(Algebra algebra, std::span<const CompiledTerm> terms, double scale,
                                       uint64_t seed, MemoryBudget& budget, const std::atomic<bool>* cancelled)
    : algebra_(algebra), budget_(&budget), cancelled_(cancelled), list_(budget), random_state_(mix_bits(seed)) {
  for (const CompiledTerm& term : terms)
    list_.append_term(hash_modes(term.modes), {term.coefficient * scale}, term.modes);
}

void StochasticOperator::apply_stage(const BranchingStage& stage, double max_size) {
  list_ = StageExpansion(*this, stage, max_size).expand_terms();
}

void StochasticOperator::change_basis(const Basis& source, const Encoding& target) {
  TermList output(*budget_);
  PauliString string;
  for (const Term& term : list_.terms) {
    check_cancellation(cancelled_);
    source.multiply_modes(list_.get_modes(term), string);
    const SignedModeList image = target.encode_pauli(BlockString(string));
    output.append_term(hash_modes(image.modes), term.coefficient.multiply_by(image.sign), image.modes);
    work_ += compute_string_size(term.length) + compute_string_size(image.modes.size());
  }
  list_ = std::move(output);
}

std::vector<RandomCoefficient> StochasticOperator::evaluate_terms(const Evaluator& evaluator) {
  std::vector<RandomCoefficient> values(evaluator.get_state_count());
  std::vector<double> expectations(values.size());
  PauliString string;
  for (const Term& term : list_.terms) {
    const std::span<const Mode> modes = list_.get_modes(term);
    if (!evaluator.may_have_value(modes)) continue;
    check_cancellation(cancelled_);
    std::ranges::fill(expectations, 0);
    evaluator.add_image_expectations(modes, string, expectations);
    for (size_t state = 0; state < values.size(); ++state)
      values[state].add_coefficient(term.coefficient.multiply_by(expectations[state]));
    work_ += kStateEvaluationWork * static_cast<double>(values.size()) * compute_string_size(term.length);
  }
  return values;
}

}  // namespace paulimesh::sampling
