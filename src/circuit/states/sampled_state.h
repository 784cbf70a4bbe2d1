#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "circuit/states/auxiliary_fields.h"
#include "circuit/states/prepared_state.h"

namespace paulimesh {

// A chain's sample count is a multiple of this.
inline constexpr size_t kSampleBatchSize = 16;

struct SampledChain {
  // The Hermitian part of the samples' weighted mean. Its trace is 1, but it need not be positive.
  std::shared_ptr<const PreparedState> state;
  double mean_sign = 1;  // Of the weights. The state is null unless it is positive.
};

inline uint64_t count_sample_bytes(size_t site_count) { return (2 * site_count * site_count + 1) * sizeof(float); }

// Estimates a Gibbs state from one Markov chain.
SampledChain sample_gibbs_state(const GibbsHamiltonian& hamiltonian, const SamplingPlan& plan, uint64_t seed);

}  // namespace paulimesh
