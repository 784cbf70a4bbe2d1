#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "accuracy/cumulants/spins/cumulant_layout.h"
#include "accuracy/cumulants/spins/partition_program.h"

namespace paulimesh::cumulants::spins {

// Computes expectation values from a table of cumulants, for one thread. Above kMaxCorrelatedWeight, a string's value
// is the product of those of its factors. `Value` is float, or a vector with the same operators.
// A string is a list of factors on distinct qubits, in any order.
template <typename Value>
class MomentEvaluator {
 public:
  // `layout` must outlive the evaluator.
  explicit MomentEvaluator(const CumulantLayout& layout)
      : layout_(layout), indices_(layout.get_factor_count() / kLetterCount, kAbsent) {}

  // `table` has the rows of the layout.
  void set_table(const Value* table) { table_ = table; }

  // Adds `scale` x m(P) to `sum`.
  void add_string(std::span<const Factor> factors, float scale, Value& sum) {
    if (factors.size() > kMaxCorrelatedWeight) {
      Value product = Value{} + scale;
      for (const Factor factor : factors) product = product * table_[factor];
      sum += product;
      return;
    }
    const PartitionProgram& program = get_string_program(factors.size());
    run_program(program, factors, string_slots_);
    sum += string_slots_[program.product_counts.size()] * scale;
  }

  // Adds `scale` x the sum of angle x m(i G P) over the gates whose generator G anticommutes with P.
  void add_branches(const SpinGates& gates, std::span<const Factor> factors, float scale, Value& sum) {
    for (size_t index = 0; index < factors.size(); ++index) indices_[get_qubit(factors[index])] = index;
    if (factors.size() <= kMaxProgramWeight) run_program(get_branch_program(factors.size()), factors, subset_slots_);
    Value total{};
    for (size_t index = 0; index < factors.size(); ++index) {
      for (const uint32_t shift : {1, 2}) {
        const Factor factor = factors[index];
        const Factor rotated = make_factor(get_qubit(factor), (get_letter(factor) + shift) % kLetterCount);
        add_rotated_branches(gates, factors, index, rotated, total);
      }
    }
    sum += total * scale;
    for (const Factor factor : factors) indices_[get_qubit(factor)] = kAbsent;
  }

 private:
  static constexpr uint16_t kAbsent = UINT16_MAX;

  [[nodiscard]] const Value& get_pair(Factor first, Factor second) const {
    return table_[layout_.get_pair_row(first, second)];
  }

  void run_program(const PartitionProgram& program, std::span<const Factor> factors, std::vector<Value>& slots) {
    const size_t weight = factors.size();
    for (size_t first = 0; first < weight; ++first) {
      cumulants_[first * weight + first] = table_[factors[first]];
      for (size_t second = first + 1; second < weight; ++second)
        cumulants_[first * weight + second] = get_pair(factors[first], factors[second]);
    }
    if (slots.size() <= program.product_counts.size()) slots.resize(program.product_counts.size() + 1);
    Value* const values = slots.data();
    Value* target = values;
    *target++ = Value{} + 1.0F;
    const PartitionProgram::Product* product = program.products.data();
    for (const uint8_t count : program.product_counts) {
      Value sum{};
      for (const auto* end = product + count; product != end; ++product)
        sum += cumulants_[product->cumulant] * values[product->slot];
      *target++ = sum;
    }
  }

  // Adds the branches in which factors[index] becomes `rotated`, and no earlier factor anticommutes with the gate.
  //
  // Let S be the other factors. A gate on one or two qubits gives `rotated` times S, S with a further factor, or S
  // without one. The further factor is single, paired with `rotated`, or paired with a factor of S. So each such branch
  // is a linear combination of m(S), m(rotated S) and m(rotated S without j), and only the weights are summed.
  void add_rotated_branches(const SpinGates& gates, std::span<const Factor> factors, size_t index, Factor rotated,
                            Value& sum) {
    const size_t weight = factors.size();
    Value others_weight{};
    Value rotated_weight{};
    bool has_weights = false;
    for (const SpinGates::Entry& entry : gates.get_entries(factors[index])) {
      if (entry.rotated_factor != rotated) continue;
      const uint16_t other_index = entry.gate_weight == 2 ? indices_[get_qubit(entry.other_factor)] : kAbsent;
      if (other_index != kAbsent && factors[other_index] != entry.other_factor) continue;
      const size_t branch_weight = other_index != kAbsent ? weight - 1 : weight + entry.gate_weight - 1;
      if (entry.gate_weight > 2 || branch_weight > kMaxCorrelatedWeight) {
        add_branch(gates.get_gates()[entry.gate], factors, index, sum);
        continue;
      }
      if (!std::exchange(has_weights, true)) std::fill_n(removal_weights_.begin(), weight, Value{});
      if (entry.gate_weight == 1) {
        rotated_weight += Value{} + entry.angle;
      } else if (other_index != kAbsent) {
        removal_weights_[other_index] += Value{} + entry.angle;
      } else {
        rotated_weight += table_[entry.other_factor] * entry.angle;
        others_weight += get_pair(rotated, entry.other_factor) * entry.angle;
        for (size_t other = 0; other < weight; ++other) {
          if (other != index) removal_weights_[other] += get_pair(factors[other], entry.other_factor) * entry.angle;
        }
      }
    }
    if (!has_weights) return;

    const uint16_t* const slots = get_branch_program(weight).slots.data();
    const Value* const moments = subset_slots_.data();
    const uint32_t others = ((1U << weight) - 1) ^ (1U << index);
    const Value& single = table_[rotated];
    for (size_t other = 0; other < weight; ++other) cumulants_[other] = get_pair(rotated, factors[other]);
    sum += (others_weight + rotated_weight * single) * moments[slots[others]];
    for (size_t first = 0; first < weight; ++first) {
      if (first == index) continue;
      const uint32_t subset = others ^ (1U << first);
      Value part = (rotated_weight * cumulants_[first] + removal_weights_[first] * single) * moments[slots[subset]];
      for (size_t second = first + 1; second < weight; ++second) {
        if (second == index) continue;
        part += (removal_weights_[first] * cumulants_[second] + removal_weights_[second] * cumulants_[first]) *
                moments[slots[subset ^ (1U << second)]];
      }
      sum += part;
    }
  }

  // Adds the branch of `gate` if it anticommutes with the string, and with no factor before `index`.
  void add_branch(const SpinGates::Gate& gate, std::span<const Factor> factors, size_t index, Value& sum) {
    constexpr Factor kRemoved = UINT16_MAX;
    branch_.assign(factors.begin(), factors.end());
    uint32_t exponent = 1;  // Of i in i G P.
    for (const Factor gate_factor : gate.generator) {
      const uint16_t position = indices_[get_qubit(gate_factor)];
      if (position == kAbsent) {
        branch_.push_back(gate_factor);
      } else if (factors[position] == gate_factor) {
        branch_[position] = kRemoved;
      } else {
        if (position < index) return;
        const FactorProduct product = multiply_factors(gate_factor, factors[position]);
        branch_[position] = product.factor;
        exponent += product.is_negative ? 3 : 1;
      }
    }
    if (exponent % 2 != 0) return;
    std::erase(branch_, kRemoved);
    add_string(branch_, exponent % 4 == 0 ? gate.angle : -gate.angle, sum);
  }

  std::array<Value, size_t{kMaxProgramWeight} * kMaxProgramWeight> cumulants_{};
  std::array<Value, kMaxProgramWeight> removal_weights_{};
  const CumulantLayout& layout_;
  const Value* table_ = nullptr;
  std::vector<uint16_t> indices_;  // By qubit: the index of the string's factor, and kAbsent between calls.
  std::vector<Value> string_slots_;
  std::vector<Value> subset_slots_;
  FactorList branch_;
};

}  // namespace paulimesh::cumulants::spins
