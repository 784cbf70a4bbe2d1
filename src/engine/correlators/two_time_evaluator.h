#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "engine/correlators/correlator_pass.h"
#include "engine/kernels/evaluator.h"

namespace paulimesh {

// Evaluates Tr(rho A P) for all probe strings P in one pass. A term contributes only if it has the parities of P, which
// rules out most orbits without forming any of their strings.
class TwoTimeEvaluator final : public CorrelatorEvaluator {
 public:
  // `orbits` may be null.
  TwoTimeEvaluator(const Basis& basis, const Program& program, const OrbitMap* orbits);

  [[nodiscard]] CorrelatorColumn evaluate_operator(CorrelatorPass& pass) const override;

 private:
  static constexpr uint32_t kNoString = UINT32_MAX;

  // In a diagonal product state, a term times a single Z has the product of their values unless the term has that Z.
  // Only the differences from those products are summed, so the cost does not grow with the number of such probes.
  struct StateProbes {
    const ProductState* diagonal_state = nullptr;
    bool has_differences = false;                       // They are 0 in a pure state.
    std::vector<std::pair<uint64_t, uint32_t>> others;  // The parities and indices of the other strings, sorted.
  };
  struct alignas(kCacheLineBytes) Products {
    PauliString image;
    PauliString product;
  };

  void build_filter(const Program& program, const OrbitMap* orbits, std::span<const ModeList> probe_modes);
  [[nodiscard]] bool passes_filter(std::span<const Mode> modes) const;
  void add_string(std::span<const Mode> modes, double coefficient, Products& products, WideFixedPoint* sums) const;
  void add_differences(const PauliString& string, double coefficient, const ProductState& state,
                       WideFixedPoint* sums) const;

  Evaluator evaluator_;
  std::vector<PauliString> probe_strings_;
  std::vector<uint32_t> z_string_indices_;  // [qubit]: the probe string that is Z on it alone, or kNoString.
  std::vector<StateProbes> states_;
  std::vector<std::vector<uint64_t>> filter_checks_;  // As in Evaluator::get_checks_by_mode.
  std::vector<uint64_t> filter_bits_;                 // A Bloom filter of those parities of the probes' images.
};

}  // namespace paulimesh
