#include "accuracy/correction/term_expander.h"

#include <cmath>
#include <utility>

#include "accuracy/correction/mode_algebra.h"
#include "accuracy/correction/string_values.h"
#include "base/cancellation.h"

namespace paulimesh::correction {

// Each entry point inlines all that it calls, which compiles that for its instruction set. No function passes Lanes by
// value, since that calling convention depends on the instruction set. Each lane has the same arithmetic in all.
struct TermExpander::Kernel {
  template <Algebra kAlgebra, typename Entry>
  static void add_value(TermExpander& self, const Table& table, std::span<const Mode> modes, const Entry& weights,
                        float amplitude, Entry& sum) {
    Entry product{weights.values * amplitude};
    if constexpr (kAlgebra == Algebra::kMajorana) {
      multiply_by_gaussian_value(table.get_entries<Entry>(), self.model_.layouts.data(), modes, product);
    } else {
      multiply_by_block_value(table.get_entries<Entry>(), self.model_.layouts.data(), modes, product);
    }
    sum.values += product.values;
  }

  template <typename Entry>
  static void add_to_sums(const Entry& entry, double coefficient, std::array<FixedPoint, kLaneCount>& sums) {
    const auto values = std::bit_cast<std::array<float, sizeof(Entry) / sizeof(float)>>(entry);
    for (size_t lane = 0; lane < values.size(); ++lane)
      sums[lane] += convert_to_fixed_point(coefficient * values[lane]);
  }

  template <typename Entry>
  static void add_squares(const Entry& entry, double coefficient, LaneValues& sums) {
    const auto values = std::bit_cast<std::array<float, sizeof(Entry) / sizeof(float)>>(entry);
    for (size_t lane = 0; lane < values.size(); ++lane) {
      const double value = coefficient * values[lane];
      sums[lane] += value * value;
    }
  }

  template <Algebra kAlgebra, typename Entry>
  static void expand_branch(TermExpander& self, std::span<const Mode> modes, const Branch& branch,
                            const Table& end_table) {
    // The string's factor so far is `weights` times the branch's coefficient. `coefficient` has exact cosines instead.
    Entry weights{Entry{}.values + 1};
    // The parts of `weights`: `scalar_factor`, and the decay of the evaluated branches. A product of many equal
    // factors near 1 in single precision would add up their equal rounding errors.
    double scalar_factor = 1;
    Entry evaluated_decay{};
    Entry evaluated_factors = weights;  // 1 minus `evaluated_decay` of the completed stages.
    Entry sum{};
    Entry position_sum{};
    double coefficient = branch.coefficient;
    const auto apply_factor = [&](double factor) {
      coefficient *= factor;
      scalar_factor *= factor;
      weights.values = evaluated_factors.values * static_cast<float>(scalar_factor);
    };
    for (uint32_t stage_index = branch.stage_index; stage_index < self.tables_.stages.size(); ++stage_index) {
      const Stage& stage = self.circuit_.stages[stage_index];
      const StageTables& tables = self.tables_.stages[stage_index];
      const uint32_t first_index = stage_index == branch.stage_index ? branch.first_index : 0;
      uint32_t first_evaluated_index = first_index;
      // Adds amplitude x i^phase x generator x string. Returns true if that is above the threshold.
      const auto add_branch = [&](std::span<const Mode> generator, double amplitude, uint32_t phase, uint32_t next) {
        const ModeProduct product = multiply_modes(kAlgebra, generator, modes, self.product_modes_.data());
        const std::span<const Mode> product_modes(self.product_modes_.data(), product.length);
        amplitude *= convert_phase_to_sign(product.phase + phase);
        const bool is_large = std::abs(coefficient * amplitude) > branch.threshold;
        const double weight = is_large ? self.sample_.draw_weight(coefficient * amplitude) : 0;
        if (weight != 0) {
          push_branch(self,
                      {coefficient * amplitude * weight, branch.threshold * weight, stage_index, next, product.length});
        }
        // Only the difference between expanding a branch and evaluating it here is sampled.
        if (weight == 1) return is_large;
        Entry value{};
        add_value<kAlgebra, Entry>(self, tables.branch_table, product_modes, weights,
                                   static_cast<float>(amplitude * (1 - weight)), value);
        sum.values += value.values;
        ++self.evaluation_count_;
        if (is_large || stage.gates.empty()) return is_large;
        const double path_weight = self.position_sampler_.draw_weight();
        if (path_weight == 0) return false;
        const PositionSampler::Path path =
            self.position_sampler_.sample_path(kAlgebra, stage, first_evaluated_index, next - 1, product_modes);
        Entry difference{value.values * static_cast<float>(path_weight * (path.branch_factor - 1))};
        add_value<kAlgebra, Entry>(self, tables.branch_table, path.path_modes, weights,
                                   static_cast<float>(path_weight * amplitude * path.path_factor), difference);
        position_sum.values += difference.values;
        add_squares(difference, branch.coefficient * self.deviation_scale_, self.string_variances_);
        return is_large;
      };
      if (!stage.channels.empty()) {
        const double factor = stage.apply_channels(modes, first_index, [&](const StageChannel& channel, double gamma) {
          add_branch(channel.z_modes, gamma, 0, channel.end_index);
        });
        apply_factor(factor);
        continue;
      }
      stage.masks.visit_strings(modes, first_index, [&](uint32_t index) {
        const StageGate& gate = stage.gates[index];
        if (add_branch(gate.generator, gate.constants.sine, 1, index + 1)) {
          first_evaluated_index = index + 1;
          apply_factor(gate.constants.cosine);
        } else {
          evaluated_decay.values +=
              (1 - evaluated_decay.values) * tables.gate_decays.get_entries<Entry>()[index].values;
        }
      });
      evaluated_factors.values = 1 - evaluated_decay.values;
      apply_factor(1);
    }
    add_value<kAlgebra, Entry>(self, end_table, modes, weights, 1, sum);
    ++self.evaluation_count_;
    add_to_sums(sum, branch.coefficient, self.sums_);
    add_to_sums(position_sum, branch.coefficient, self.position_sums_);
  }

  __attribute__((noinline)) static void push_branch(TermExpander& self, const Branch& branch) {
    self.pending_branches_.push_back(branch);
    self.pending_modes_.insert(self.pending_modes_.end(), self.product_modes_.begin(),
                               self.product_modes_.begin() + branch.length);
  }

  template <Algebra kAlgebra, typename Entry>
  __attribute__((flatten)) static void expand_baseline(TermExpander& self, std::span<const Mode> modes,
                                                       const Branch& branch, const Table& end_table) {
    expand_branch<kAlgebra, Entry>(self, modes, branch, end_table);
  }
  template <Algebra kAlgebra, typename Entry>
  __attribute__((flatten, target("avx2,bmi"))) static void expand_avx2(TermExpander& self, std::span<const Mode> modes,
                                                                       const Branch& branch, const Table& end_table) {
    expand_branch<kAlgebra, Entry>(self, modes, branch, end_table);
  }
  template <Algebra kAlgebra, typename Entry>
  __attribute__((flatten, target("avx512f,bmi"))) static void expand_avx512(TermExpander& self,
                                                                            std::span<const Mode> modes,
                                                                            const Branch& branch,
                                                                            const Table& end_table) {
    expand_branch<kAlgebra, Entry>(self, modes, branch, end_table);
  }

  template <Algebra kAlgebra, typename Entry>
  static auto select_function(InstructionSet instruction_set) {
    if (instruction_set == InstructionSet::kAvx512) return &expand_avx512<kAlgebra, Entry>;
    return instruction_set == InstructionSet::kAvx2 ? &expand_avx2<kAlgebra, Entry> : &expand_baseline<kAlgebra, Entry>;
  }
  template <typename Entry>
  static auto select_function(Algebra algebra, InstructionSet instruction_set) {
    return algebra == Algebra::kMajorana ? select_function<Algebra::kMajorana, Entry>(instruction_set)
                                         : select_function<Algebra::kPauli, Entry>(instruction_set);
  }
};

TermExpander::TermExpander(const ReferenceTables& reference, size_t state_index, InstructionSet instruction_set,
                           uint64_t max_evaluation_count, double deviation_scale, const std::atomic<bool>* cancelled)
    : model_(reference.get_model()),
      circuit_(reference.get_circuit()),
      tables_(reference.get_tables(state_index)),
      expand_branch_(tables_.end_table.is_narrow()
                         ? Kernel::select_function<NarrowEntry>(model_.algebra, instruction_set)
                         : Kernel::select_function<WideEntry>(model_.algebra, instruction_set)),
      max_evaluation_count_(max_evaluation_count),
      deviation_scale_(deviation_scale),
      cancelled_(cancelled),
      product_modes_(model_.layouts.size()) {}

void TermExpander::evaluate_string(double coefficient) {
  expand_branch_(*this, branch_modes_, {coefficient, 0, static_cast<uint32_t>(tables_.stages.size())},
                 tables_.end_table);
}

void TermExpander::expand_string(double coefficient, double threshold, const Sample& sample) {
  sample_ = sample;
  // The images of an orbit share `sample`, but the variances add up only for independent paths.
  uint64_t seed = ~sample.random_state;
  for (const Mode mode : branch_modes_) seed = mix_bits(seed + mode);
  position_sampler_.set_seed(seed);
  const Table& expanded_table = tables_.expanded_table ? *tables_.expanded_table : tables_.end_table;
  expand_branch_(*this, branch_modes_, {coefficient, threshold}, expanded_table);
  while (!pending_branches_.empty() && evaluation_count_ <= max_evaluation_count_) {
    check_cancellation(cancelled_);
    const Branch branch = pending_branches_.back();
    pending_branches_.pop_back();
    branch_modes_.assign(pending_modes_.end() - branch.length, pending_modes_.end());
    pending_modes_.resize(pending_modes_.size() - branch.length);
    expand_branch_(*this, branch_modes_, branch, expanded_table);
  }
  for (size_t lane = 0; lane < kLaneCount; ++lane)
    position_variances_[lane] += convert_to_wide_fixed_point(std::exchange(string_variances_[lane], 0));
}

}  // namespace paulimesh::correction
