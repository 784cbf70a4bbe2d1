#include "engine/matrix/state_values.h"

#include <algorithm>

#include "base/arithmetic.h"

namespace paulimesh::matrix {

StateValues::StateValues(const MatrixContext& context, const Evaluator& evaluator, const TermList& terms)
    : context_(context), terms_(terms), state_count_(evaluator.get_state_count()) {
  std::vector<std::vector<uint64_t>> checks = evaluator.get_checks_by_mode();
  std::ranges::sort(checks);
  checks.erase(std::unique(checks.begin(), checks.end()), checks.end());
  constexpr size_t kMinPartSize = 1024;
  const size_t part_count = std::clamp<size_t>(terms.size() / kMinPartSize, 1, 16 * context.pool.get_thread_count());
  while (parts_.size() < part_count) parts_.emplace_back(context.budget);
  context.pool.run_tasks(part_count, [&](size_t part_index, uint32_t) {
    Part& part = parts_[part_index];
    PauliString product;
    std::vector<double> sums(state_count_);
    const size_t end = terms.size() * (part_index + 1) / part_count;
    for (size_t index = terms.size() * part_index / part_count; index < end; ++index) {
      const std::span<const Mode> modes = terms.get_modes(index);
      const auto passes_check = [&](const std::vector<uint64_t>& parities_by_mode) {
        uint64_t parities = 0;
        for (const Mode mode : modes) parities ^= parities_by_mode[mode];
        return parities == 0;
      };
      if (std::ranges::none_of(checks, passes_check)) continue;
      check_cancellation(context.pool.get_cancellation_flag());
      std::ranges::fill(sums, 0);
      evaluator.add_image_expectations(modes, product, sums);
      if (std::ranges::all_of(sums, [](double sum) { return sum == 0; })) continue;
      part.indices.push_back(index);
      // The elements reach each string of the orbit equally often.
      const uint32_t stabilizer_order = context.hasher.get_order() / terms.orbit_sizes[index];
      for (const double sum : sums) part.expectations.push_back(sum / stabilizer_order);
    }
  });
}

std::vector<double> StateValues::compute_values() const {
  std::vector<WideFixedPoint> sums(parts_.size() * state_count_);
  context_.pool.run_tasks(parts_.size(), [&](size_t part_index, uint32_t) {
    const Part& part = parts_[part_index];
    std::vector<WideFixedPoint> part_sums(state_count_);
    const double* expectation = part.expectations.data();
    for (const uint32_t index : part.indices) {
      const double value = terms_.values[index] / kMaxNorm;
      for (WideFixedPoint& sum : part_sums) sum += convert_to_wide_fixed_point(value * *expectation++);
    }
    std::ranges::copy(part_sums, &sums[part_index * state_count_]);
  });
  std::vector<uint64_t> words(kWideWordCount * state_count_);
  for (size_t state = 0; state < state_count_; ++state) {
    WideFixedPoint sum = 0;
    for (size_t part = 0; part < parts_.size(); ++part) sum += sums[part * state_count_ + state];
    split_into_words(sum, &words[kWideWordCount * state]);
  }
  context_.workers.sum_words(words);
  std::vector<double> values(state_count_);
  for (size_t state = 0; state < state_count_; ++state)
    values[state] = convert_to_double(join_words(&words[kWideWordCount * state])) * kMaxNorm;
  return values;
}

}  // namespace paulimesh::matrix
