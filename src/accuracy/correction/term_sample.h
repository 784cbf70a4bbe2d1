#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "accuracy/correction/term_sampler.h"
#include "engine/kernels/evaluator.h"
#include "engine/operator/worker_operator.h"

namespace paulimesh::correction {

struct SampledTerm {
  double coefficient = 0;         // The value of the sampled column.
  double magnitude = 0;           // The larger absolute value of that column and of kCoefficientColumn.
  double operator_magnitude = 0;  // The absolute value of kCoefficientColumn.
  double weight = 1;              // The reciprocal of the probability of including it.
  Sample branch_sample;
  uint32_t orbit_size = 1;
  uint32_t length = 0;
  bool may_have_value = false;    // In an initial state. Set only if the sampler omits terms.
  bool is_supplementary = false;  // Only the minimum probability of the sampler includes it.
};

struct SampleChunk {
  std::vector<SampledTerm> terms;
  ModeList modes;  // Of `terms`, concatenated.
};

// This worker's part of the sample of the operator between two steps. A small sample is copied, so that the passes
// after one step and before the next share one scan of the terms.
class TermSample {
 public:
  using ChunkVisitor = std::function<bool(const SampleChunk& chunk)>;

  explicit TermSample(WorkerOperator& terms)
      : terms_(terms), budget_(UINT64_MAX, &terms.context.budget, MemoryUse::kCache), reservation_(budget_) {}
  ~TermSample() { budget_.set_evictor(nullptr); }

  // `evaluator` belongs to the operator's basis, and may be null if `sampler` includes every term.
  void set_sampler(const TermSampler& sampler, const Evaluator* evaluator, uint32_t column = kCoefficientColumn);
  // Scans the terms and copies the sample, unless it is large or memory is short.
  void store_copy(uint64_t step_count);
  // Lets any thread that lacks memory discard the copy, until validate_copy or discard_copy is called.
  void allow_eviction();
  // Collective. Discards the copies unless those of all workers are from one call of store_copy with `step_count`.
  // Terms may have moved since then.
  void validate_copy(uint64_t step_count);
  void discard_copy();

  // Calls `visit_chunk` in parallel. Once it has returned false, the remaining chunks may be skipped.
  void visit_chunks(const ChunkVisitor& visit_chunk) const;

 private:
  // Returns whether there was a copy.
  bool release_copy();
  void add_block(TermId block, SampleChunk& chunk, ModeList& modes) const;
  void add_term(TermId id, SampleChunk& chunk, ModeList& modes) const;

  WorkerOperator& terms_;
  TermSampler sampler_;
  const Evaluator* evaluator_ = nullptr;
  uint32_t column_ = kCoefficientColumn;
  MemoryBudget budget_;
  Reservation reservation_;
  std::vector<SampleChunk> chunks_;
  std::optional<std::pair<uint64_t, size_t>> copy_origin_;  // The step count and the worker count.
};

}  // namespace paulimesh::correction
