#include "compiler/symmetry/symbolic_sum.h"

#include <algorithm>
#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>

#include "pauli/hashing.h"

namespace paulimesh {
namespace {

// A value and a view of its derivatives, divided by the sign of the first of them that is not 0.
struct NormalizedValue {
  double value;
  std::span<const ParameterTerm> derivatives;
  bool is_negated = false;

  NormalizedValue(double number, std::span<const ParameterTerm> terms) : value(number), derivatives(terms) {
    for (const ParameterTerm& derivative : derivatives) {
      if (number == 0) number = derivative.scale;
    }
    is_negated = number < 0;
  }

  [[nodiscard]] uint64_t get_bits(double number) const {
    return number == 0 ? 0 : std::bit_cast<uint64_t>(is_negated ? -number : number);
  }
  bool operator==(const NormalizedValue& other) const {
    return get_bits(value) == other.get_bits(other.value) &&
           std::ranges::equal(
               derivatives, other.derivatives, [&](const ParameterTerm& left, const ParameterTerm& right) {
                 return left.parameter == right.parameter && get_bits(left.scale) == other.get_bits(right.scale);
               });
  }
};

struct NormalizedValueHash {
  size_t operator()(const NormalizedValue& value) const {
    uint64_t hash = mix_hash(0, value.get_bits(value.value));
    for (const auto& [parameter, scale] : value.derivatives)
      hash = mix_hash(mix_hash(hash, parameter), value.get_bits(scale));
    return hash;
  }
};

class SumBuilder {
 public:
  void add_term(const ModeList& modes, const NormalizedValue& value) {
    const uint32_t symbol = symbols_.try_emplace(value, static_cast<uint32_t>(symbols_.size())).first->second;
    terms_.push_back({ShortModeList(modes.begin(), modes.end()), symbol, value.is_negated});
  }

  void add_layer(CommutingLayer layer) {
    for (const Operation& operation : layer) {
      if (const auto* noise = std::get_if<NoiseLayer>(&operation)) {
        add_dampings(*noise);
        continue;
      }
      for (const CompiledGate& gate : std::get<Round>(operation).gates) {
        add_term(gate.generator, {gate.angle, gate.derivatives});
      }
    }
  }

  [[nodiscard]] size_t get_term_count() const { return terms_.size(); }
  std::vector<SymbolicSum::Term> release_terms() { return std::move(terms_); }

 private:
  void add_dampings(const NoiseLayer& layer) {
    for (const auto& channel : layer.channels) {
      if (const auto* damping = std::get_if<CompiledDamping>(&channel); damping != nullptr && damping->gamma != 0)
        add_term(damping->z_modes, {damping->z_sign * damping->gamma, {}});
    }
  }

  std::vector<SymbolicSum::Term> terms_;
  boost::unordered_flat_map<NormalizedValue, uint32_t, NormalizedValueHash> symbols_;
};

// Makes the first term of each symbol positive.
SymbolicSum normalize_signs(SymbolicSum sum) {
  std::vector<bool> is_symbol_negated;
  for (SymbolicSum::Term& term : sum.terms) {
    if (term.symbol == is_symbol_negated.size()) is_symbol_negated.push_back(term.is_negative);
    term.is_negative ^= is_symbol_negated[term.symbol];
  }
  return sum;
}

}  // namespace

uint64_t SymbolicSum::compute_hash() const {
  uint64_t hash = first_part_size;
  for (const Term& term : terms) {
    uint64_t word = 2 * uint64_t{term.symbol} + (term.is_negative ? 1 : 0);
    for (const Mode mode : term.modes) word = std::rotl(word, 13) ^ mode;
    hash = mix_hash(hash, word);
  }
  return hash;
}

SymbolicSum make_gate_sum(CommutingLayer first_layer, CommutingLayer second_layer) {
  SumBuilder builder;
  builder.add_layer(first_layer);
  const size_t first_part_size = builder.get_term_count();
  builder.add_layer(second_layer);
  return normalize_signs({builder.release_terms(), first_part_size});
}

SymbolicSum make_observable_sum(std::span<const CompiledTerm> observable) {
  SumBuilder builder;
  for (const CompiledTerm& term : observable) builder.add_term(term.modes, {term.coefficient, {}});
  return normalize_signs({builder.release_terms(), observable.size()});
}

SymbolicSum permute_sum(Algebra algebra, const ModePermutation& permutation, const SymbolicSum& sum) {
  SymbolicSum image = sum;
  for (size_t index = 0; index < sum.terms.size(); ++index) {
    SymbolicSum::Term& term = image.terms[index];
    term.is_negative ^= permute_mode_list(algebra, permutation, view_modes(sum.terms[index].modes), term.modes);
  }
  return normalize_signs(std::move(image));
}

uint64_t hash_symbol(double value, std::span<const ParameterTerm> derivatives) {
  return NormalizedValueHash()({value, derivatives});
}

uint64_t hash_gate_invariants(const CompiledGate& gate) {
  return mix_hash(hash_symbol(gate.angle, gate.derivatives), gate.generator.size());
}

}  // namespace paulimesh
