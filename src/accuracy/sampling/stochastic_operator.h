#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "accuracy/sampling/branching_stage.h"
#include "base/buffer.h"
#include "compiler/encoding.h"
#include "engine/kernels/evaluator.h"

namespace paulimesh::sampling {

// A random number, and an estimate of its variance that neglects the covariances of its addends.
struct RandomCoefficient {
  [[nodiscard]] RandomCoefficient multiply_by(double factor) const {
    return {value * factor, variance * factor * factor};
  }
  void add_coefficient(RandomCoefficient addend) {
    value += addend.value;
    variance += addend.variance;
  }

  double value = 0;
  double variance = 0;
};

// A random operator whose expectation is the exact one. Instead of being truncated, a coefficient below a threshold is
// rounded to 0 or to that threshold, with the probabilities that preserve its mean. The bits depend only on the seed
// and on the calls. After an exception, an object can only be destroyed.
class StochasticOperator {
 public:
  // The coefficients are those of `terms` times `scale`. `cancelled` may be null.
  StochasticOperator(Algebra algebra, std::span<const CompiledTerm> terms, double scale, uint64_t seed,
                     MemoryBudget& budget, const std::atomic<bool>* cancelled);

  // Chooses the least threshold at which the expected size of the result is at most `max_size`. A short string has the
  // size 1, and a longer one proportionally more.
  void apply_stage(const BranchingStage& stage, double max_size);
  // `target` is the encoding of the new basis.
  void change_basis(const Basis& source, const Encoding& target);
  // Returns the value in each state of `evaluator`.
  [[nodiscard]] std::vector<RandomCoefficient> evaluate_terms(const Evaluator& evaluator);

  // The largest threshold of a rounding so far. It is 0 while the operator is exact.
  [[nodiscard]] double get_max_threshold() const { return max_threshold_; }
  // The time of all calls so far, nominally and in units of the time that a stage takes for a short string.
  [[nodiscard]] double get_work() const { return work_; }

 private:
  struct Term {
    uint64_t hash = 0;
    RandomCoefficient coefficient;
    uint32_t offset = 0;  // In TermList::modes.
    uint32_t length = 0;
  };
  struct TermList {
    explicit TermList(MemoryBudget& budget) : terms(budget), modes(budget) {}
    [[nodiscard]] std::span<const Mode> get_modes(const Term& term) const {
      return {modes.data() + term.offset, term.length};
    }
    void append_term(uint64_t hash, RandomCoefficient coefficient, std::span<const Mode> term_modes);

    Buffer<Term> terms;
    Buffer<Mode> modes;
  };
  class StageExpansion;

  Algebra algebra_;
  MemoryBudget* budget_;
  const std::atomic<bool>* cancelled_;
  TermList list_;
  uint64_t random_state_;
  double max_threshold_ = 0;
  double work_ = 0;
};

}  // namespace paulimesh::sampling
