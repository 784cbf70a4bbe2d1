#include "engine/orbit_rounds/group_uses.h"

#include <algorithm>
#include <utility>

#include "pauli/hashing.h"

namespace paulimesh {
namespace {

uint64_t hash_generators(std::span<const Operation> rounds) {
  uint64_t hash = rounds.size();
  for (const Operation& round : rounds) {
    for (const CompiledGate& gate : std::get<Round>(round).gates) {
      for (const Mode mode : gate.generator) hash = mix_hash(hash, mode);
    }
  }
  return hash;
}

bool has_equal_generators(const Operation& left, const Operation& right) {
  const auto& left_round = std::get<Round>(left);
  const auto& right_round = std::get<Round>(right);
  return left_round.weight_basis == right_round.weight_basis &&
         std::ranges::equal(left_round.gates, right_round.gates, {}, &CompiledGate::generator,
                            &CompiledGate::generator);
}

}  // namespace

GroupUses::GroupUses(std::span<const GrowthStep> steps) : steps_(steps) {
  std::unordered_map<const void*, size_t> use_counts;
  for (size_t index = 0; index < steps.size(); ++index) {
    last_steps_[steps[index].operations.get()] = index;
    ++use_counts[steps[index].operations.get()];
  }
  struct Occurrences {
    std::span<const Operation> first;
    const Operation* latest;
  };
  std::unordered_map<uint64_t, Occurrences> occurrences_by_hash;
  for (const GrowthStep& step : steps) {
    if (use_counts[step.operations.get()] > 1) continue;
    for (size_t begin = 0, end = 1; end <= step.operations->size(); ++end) {
      const auto* round = std::get_if<Round>(&(*step.operations)[end - 1]);
      if (round != nullptr && round->continues_group) continue;
      const std::span group = std::span(*step.operations).first(end).subspan(std::exchange(begin, end));
      if (round == nullptr) continue;
      const auto [entry, is_new] =
          occurrences_by_hash.try_emplace(hash_generators(group), Occurrences{group, group.data()});
      auto& [first, latest] = entry->second;
      if (is_new || !std::ranges::equal(first, group, has_equal_generators)) continue;
      shared_uses_[std::exchange(latest, group.data())] = {first.data(), false};
      shared_uses_[latest] = {first.data(), true};
    }
  }
}

GroupUses::Use GroupUses::get_use(size_t step_index, size_t position) const {
  const OperationList& operations = steps_[step_index].operations;
  const Operation* round = &(*operations)[position];
  if (const auto shared = shared_uses_.find(round); shared != shared_uses_.end()) return shared->second;
  return {round, last_steps_.at(operations.get()) == step_index};
}

}  // namespace paulimesh
