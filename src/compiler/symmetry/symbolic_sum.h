#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "compiler/program.h"
#include "compiler/symmetry/mode_algebra.h"

namespace paulimesh {

// A sum of strings whose coefficients are +- independent symbols. An identity that holds for the symbols holds exactly
// for the numbers. Two gates have the same symbol if their angles and derivatives are equal up to one sign.
// Symbols are numbered in the order of their first terms, which are positive, so many rounds have the same sum.
struct SymbolicSum {
  struct Term {
    ShortModeList modes;
    uint32_t symbol = 0;
    bool is_negative = false;
    bool operator==(const Term&) const = default;
  };

  std::vector<Term> terms;
  // A sum over two layers has the terms of the first layer first. For one layer this is the number of terms.
  size_t first_part_size = 0;

  [[nodiscard]] bool has_two_parts() const { return first_part_size < terms.size(); }
  [[nodiscard]] uint64_t compute_hash() const;
  bool operator==(const SymbolicSum&) const = default;
};

// Consecutive rounds whose gates all commute. There are several only because of kMaxRoundGateCount.
// A NoiseLayer is a layer by itself.
using CommutingLayer = std::span<const Operation>;

// Returns the sum of angle x generator over the gates of the layers, and of gamma x Z over their dampings.
SymbolicSum make_gate_sum(CommutingLayer first_layer, CommutingLayer second_layer = {});
SymbolicSum make_observable_sum(std::span<const CompiledTerm> observable);
SymbolicSum permute_sum(Algebra algebra, const ModePermutation& permutation, const SymbolicSum& sum);

// Returns a hash that is equal for coefficients with the same symbol.
uint64_t hash_symbol(double value, std::span<const ParameterTerm> derivatives);
// Returns a hash of the gate's symbol and of the length of its generator, which no symmetry changes.
uint64_t hash_gate_invariants(const CompiledGate& gate);

}  // namespace paulimesh
