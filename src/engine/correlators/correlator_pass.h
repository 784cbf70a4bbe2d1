#pragma once

#include <complex>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "circuit/model/correlator.h"
#include "engine/observers/step_observer.h"
#include "engine/operator/term_set.h"
#include "engine/orbits/string_mapper.h"

namespace paulimesh {

// The operator at the end of a repetition.
class CorrelatorPass {
 public:
  CorrelatorPass(const StepContext& context, const TermSet& terms);

  [[nodiscard]] const StepContext& get_context() const { return context_; }
  [[nodiscard]] const Correlator& get_correlator() const { return *context_.program.correlator; }
  [[nodiscard]] ExecutionContext& get_execution() const { return context_.terms.context; }
  [[nodiscard]] uint32_t get_thread_count() const { return static_cast<uint32_t>(threads_.size()); }
  // The factor from a coefficient in the job's units to one of visit_terms. It keeps all values within FixedPoint.
  [[nodiscard]] double get_scale() const { return context_.scales.operator_scale * context_.scales.value_scale; }

  // One stored term, which stands for its orbit, or a term that the engine does not store.
  struct Term {
    std::span<const Mode> modes;
    double coefficient = 0;
    uint32_t thread_index = 0;
    uint32_t element_count = 1;  // The images under this many leading elements of the group belong to the term.
  };

  // Calls visit_term(term) in parallel for this worker's terms. Rank 0 also has the identity and the conserved terms.
  template <typename Visitor>
  void visit_terms(const Visitor& visit_term) {
    const Program& program = context_.program;
    if (get_execution().workers.get_rank() == 0) {
      visit_term(Term{{}, context_.terms.identity_coefficient * context_.scales.value_scale});
      for (const CompiledTerm& term : program.conserved_terms)
        visit_term(Term{term.modes, term.coefficient * get_scale()});
    }
    const KeyFormat& format = terms_.get_format();
    const uint32_t order = program.symmetry.get_order();
    terms_.visit_terms([&](const PackedKey& key, const double* columns, uint32_t thread_index) {
      ModeList& modes = threads_[thread_index].modes;
      format.unpack_modes(key, modes);
      visit_term(Term{modes, columns[kCoefficientColumn] * context_.scales.value_scale, thread_index, order});
    });
  }

  // Returns how many of the term's elements give each string of its orbit.
  uint32_t count_stabilizers(const Term& term);
  // The result is valid until the thread's next call.
  SignedString map_term(const Term& term, uint32_t element);

  // Collective. Returns the totals over all threads and workers of `thread_sums`, which have equal sizes.
  [[nodiscard]] std::vector<double> sum_values(std::span<const Buffer<WideFixedPoint>> thread_sums) const;
  // Returns `count` zeros for each thread.
  [[nodiscard]] std::vector<Buffer<WideFixedPoint>> make_thread_sums(size_t count) const;

 private:
  struct alignas(kCacheLineBytes) ThreadState {
    ModeList modes;
    std::optional<StringMapper> mapper;
  };

  StringMapper& get_mapper(uint32_t thread_index);

  const StepContext& context_;
  const TermSet& terms_;
  std::vector<ThreadState> threads_;
};

// The values of a correlator after one repetition, by output and then by state.
using CorrelatorColumn = std::vector<std::complex<double>>;

// Evaluates one kind of correlator on operators in one basis.
class CorrelatorEvaluator {
 public:
  virtual ~CorrelatorEvaluator() = default;

  // Collective. RunResult::values already has the repetition.
  [[nodiscard]] virtual CorrelatorColumn evaluate_operator(CorrelatorPass& pass) const = 0;
};

}  // namespace paulimesh
