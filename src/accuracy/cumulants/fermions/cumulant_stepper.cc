#include "accuracy/cumulants/fermions/cumulant_stepper.h"

#include <algorithm>
#include <cmath>

namespace paulimesh::cumulants::fermions {
namespace {

// sqrt(pi / 2), the golden-rule factor for a Gaussian memory.
constexpr float kAbsorptionFactor = 1.25F;
constexpr int kTaylorOrder = 4;
// The largest Couplings::hop_norm and Couplings::interaction_norm of a substep.
constexpr float kMaxHopAngle = 0.3F;
constexpr float kMaxInteractionAngle = 0.35F;
// No state has a larger cumulant. The truncated equations do not guarantee that.
constexpr float kMaxCumulant = 4;
// Smaller values become 0, so that products are not subnormal.
constexpr float kMinCumulant = 1e-10F;

int count_substeps(float angle, float max_angle) { return static_cast<int>(std::ceil(std::abs(angle) / max_angle)); }

}  // namespace

CumulantStepper::CumulantStepper(const BlockSet& blocks, Buffer<float>& values, const Couplings& period,
                                 std::span<const Couplings> layers, ChunkRunner& runner, MemoryBudget& budget)
    : blocks_(blocks),
      values_(values),
      layers_(layers),
      runner_(runner),
      equations_(layers.size()),
      absorption_rates_(budget),
      scratch_{Buffer<float>(budget), Buffer<float>(budget)} {
  for (Buffer<float>& buffer : scratch_) buffer.assign_zeros(values.size());
  absorption_rates_.assign_zeros(values.size());
  for (std::vector<CumulantEquations>& chunks : equations_) {
    while (chunks.size() < ChunkRunner::count_chunks(values.size() - 1)) chunks.emplace_back(budget);
  }
  struct alignas(kCacheLineBytes) Draft {
    CumulantEquations equations;
  };
  std::vector<Draft> drafts;
  while (drafts.size() < runner.get_pool().get_thread_count()) drafts.push_back({CumulantEquations(budget)});
  runner.run_chunks(1, values.size(), [&](const ChunkRunner::Chunk& chunk, BlockBatch& batch) {
    CumulantEquations& draft = drafts[chunk.thread_index].equations;
    for (size_t layer = 0; layer < layers.size(); ++layer) {
      draft.derive_equations(blocks, layers[layer], chunk, batch, {absorption_rates_.data(), absorption_rates_.size()});
      equations_[layer][chunk.index].copy_equations(draft);
    }
    compute_absorption_rates(period, chunk);
  });
}

// A quartet's branches of six modes count as absent. A pair's branches are never damped.
void CumulantStepper::compute_absorption_rates(const Couplings& period, const ChunkRunner::Chunk& chunk) {
  for (size_t row = chunk.begin; row < chunk.end; ++row) {
    const Block& block = blocks_.get_block(row);
    float total = 0;
    for (const Mode mode : std::span(block.modes).first(block.get_length())) {
      for (const Hop& hop : period.hops[mode]) total += block.has_mode(hop.target) ? 0 : hop.variance;
      for (const Interaction& interaction : period.interactions[mode]) {
        const auto shared_count =
            std::ranges::count_if(interaction.targets, [&](Mode target) { return block.has_mode(target); });
        if (shared_count % 2 == 0) total += interaction.variance / static_cast<float>(shared_count + 1);
        if (shared_count == 0 && !block.is_pair()) absorption_rates_[row] += interaction.variance;
      }
    }
    absorption_rates_[row] =
        total > 0 ? kAbsorptionFactor * std::max(0.0F, absorption_rates_[row]) / std::sqrt(total) : 0;
  }
}

template <typename Adder>
void CumulantStepper::integrate_terms(size_t layer, float duration, int order, const Adder& add_sums) {
  const float* state = values_.data();
  for (int stage = order; stage > 0; --stage) {
    float* output = scratch_[stage % 2].data();
    const float scale = duration / static_cast<float>(stage);
    runner_.run_chunks(1, values_.size(), [&](const ChunkRunner::Chunk& chunk, BlockBatch& /*batch*/) {
      std::array<float, ChunkRunner::kChunkSize> sums{};
      add_sums(equations_[layer][chunk.index], state, sums.data());
      for (size_t row = chunk.begin; row < chunk.end; ++row) {
        const float value = std::clamp(values_[row] + scale * sums[row - chunk.begin], -kMaxCumulant, kMaxCumulant);
        output[row] = std::abs(value) < kMinCumulant ? 0 : value;
      }
    });
    state = output;
  }
  std::swap(values_, scratch_[1]);
}

void CumulantStepper::apply_hops(size_t layer, float duration) {
  const int substep_count = count_substeps(duration * layers_[layer].hop_norm, kMaxHopAngle);
  for (int substep = 0; substep < substep_count; ++substep) {
    integrate_terms(layer, duration / static_cast<float>(substep_count), kTaylorOrder,
                    [](const CumulantEquations& equations, const float* state, float* sums) {
                      equations.hops.add_sums(state, sums);
                    });
  }
}

void CumulantStepper::apply_interactions(size_t layer, float duration) {
  const int substep_count = count_substeps(duration * layers_[layer].interaction_norm, kMaxInteractionAngle);
  for (int substep = 0; substep < substep_count; ++substep) {
    integrate_terms(layer, duration / static_cast<float>(substep_count), 2,
                    [](const CumulantEquations& equations, const float* state, float* sums) {
                      CumulantEquations::visit_interaction_sums(
                          equations, [&](const auto& terms) { terms.add_sums(state, sums); });
                    });
  }
}

void CumulantStepper::apply_absorption(float period_count) {
  runner_.run_chunks(1, values_.size(), [&](const ChunkRunner::Chunk& chunk, BlockBatch& /*batch*/) {
    for (size_t row = chunk.begin; row < chunk.end; ++row) {
      const float exponent = period_count * absorption_rates_[row];
      values_[row] /= 1 + exponent * (1 + exponent * (0.5F + exponent / 6));
    }
  });
}

}  // namespace paulimesh::cumulants::fermions
