#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "accuracy/correction/reference_model.h"
#include "base/arithmetic.h"
#include "compiler/program.h"

namespace paulimesh::correction {

// Tells which of a list of strings anticommute with a given one.
class AnticommutationMasks {
 public:
  AnticommutationMasks() = default;
  AnticommutationMasks(Algebra algebra, size_t mode_count, std::span<const ModeList> strings);

  // Sets `mask` to one bit for each string, which is 1 if the string anticommutes with `modes`.
  void compute_mask(std::span<const Mode> modes, std::vector<uint64_t>& mask) const;

  // Calls `visit_index` in ascending order for the strings from `first_index` on that anticommute with `modes`.
  template <typename Visitor>
  void visit_strings(std::span<const Mode> modes, uint32_t first_index, const Visitor& visit_index) const {
    uint64_t included = UINT64_MAX << (first_index % 64);
    for (size_t word = first_index / 64; word < word_count_; ++word, included = UINT64_MAX) {
      uint64_t mask = 0;
      for (const Mode mode : modes) mask ^= rows_[mode * word_count_ + word];
      for (mask &= included; mask != 0; mask &= mask - 1) {
        visit_index(static_cast<uint32_t>(word * 64 + std::countr_zero(mask)));
      }
    }
  }

 private:
  size_t word_count_ = 0;
  std::vector<uint64_t> rows_;  // By mode.
};

struct StageGate {
  ModeList generator;
  double angle = 0;
  GateConstants constants;
  std::vector<MeanFieldRotation> rotations;

  [[nodiscard]] bool is_exact() const { return rotations.size() == 1; }
};

struct StageChannel {
  uint32_t end_index = 0;  // Of its strings in Stage::masks: the errors, or Z and X for amplitude damping.
  double gamma = 0;        // 0 for a Pauli channel.
  ModeList z_modes;
  double z_sign = 1;
};

// The noise of an entry: `amplitude` times entry `source` is added to entry `target`.
struct EntryBranch {
  uint32_t target = 0;
  uint32_t source = 0;
  double amplitude = 0;
};

// A round or a noise layer, in the modes of a reference model.
struct Stage {
  AnticommutationMasks masks;
  std::vector<StageGate> gates;  // By descending magnitude of the angle. Empty for noise.

  std::vector<StageChannel> channels;
  std::vector<uint32_t> string_channels;
  std::vector<double> string_probabilities;
  // The action of the noise on a reference state, to first order in the damping branches.
  std::vector<double> entry_factors;
  std::vector<EntryBranch> entry_branches;

  [[nodiscard]] bool has_branches() const {
    return !gates.empty() || std::ranges::any_of(channels, [](const auto& channel) { return channel.gamma != 0; });
  }

  // Returns the factor by which the channels multiply a string, from the one with string `first_index` on. For each
  // damping branch, calls `visit_branch` with the channel and the factor of z_modes times the string.
  template <typename Visitor>
  double apply_channels(std::span<const Mode> modes, uint32_t first_index, const Visitor& visit_branch) const {
    double factor = 1;
    double channel_factor = 1;
    uint32_t end_index = 0;
    masks.visit_strings(modes, first_index, [&](uint32_t index) {
      const StageChannel& channel = channels[string_channels[index]];
      const bool starts_channel = index >= end_index;
      end_index = channel.end_index;
      if (starts_channel) factor *= std::exchange(channel_factor, 1);
      if (channel.gamma == 0) {
        channel_factor -= 2 * string_probabilities[index];
      } else if (index + 2 == end_index) {
        channel_factor = std::sqrt(1 - channel.gamma);
      } else if (starts_channel) {
        channel_factor = 1 - channel.gamma;
        visit_branch(channel, factor * channel.gamma * channel.z_sign);
      }
    });
    return factor * channel_factor;
  }
};

// The exact operations of a growth step, in the order of their application to the operator.
struct StepCircuit {
  // `operations` has no basis change.
  StepCircuit(const ReferenceModel& model, std::span<const Operation> operations);

  std::vector<Stage> stages;
  size_t expanded_stage_count = 0;
};

// Whether a run of `program` starts with corrections.
bool is_corrected(const Program& program);

// Returns the gates of `steps` whose angle is not 0.
std::vector<const CompiledGate*> list_rotations(std::span<const GrowthStep> steps);
// Returns the largest sum of the angles of the gates on one mode.
double compute_rotation_rate(std::span<const CompiledGate* const> gates, size_t mode_count);

// Returns the number of rounds and noise layers up to the last one that does not act exactly on a reference state.
// Terms are expanded through those, and the state is evolved through the others.
size_t count_expanded_stages(const ReferenceModel& model, std::span<const Operation> operations);

}  // namespace paulimesh::correction
