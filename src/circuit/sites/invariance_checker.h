#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "circuit/model/job.h"
#include "circuit/sites/qubit_permutation.h"
#include "pauli/work_budget.h"

namespace paulimesh {

// Proves that a permutation commutes with a job's circuit, for all values of its parameters. A Trotter circuit has
// fewer symmetries than its Hamiltonian: each layer must map to a layer, and layers that change their order must
// commute.
class InvarianceChecker {
 public:
  InvarianceChecker(const Job& job, bool is_fermionic);

  // False if the circuit has noise or a layer whose rotations do not commute, and once the work limit is reached.
  [[nodiscard]] bool can_prove_invariance() const { return has_commuting_layers_ && !budget_.is_exhausted(); }
  // Also covers the leading layers that each of the job's points runs.
  bool prove_invariance(const QubitPermutation& permutation);

 private:
  struct Generator {
    PauliString string;
    std::vector<uint32_t> support;
  };

  // One summand of a rotation's angle.
  struct AngleTerm {
    uint32_t generator = 0;
    uint32_t parameter = 0;  // UINT32_MAX for the constant.
    double scale = 0;
    auto operator<=>(const AngleTerm&) const = default;
  };
  using Layer = std::vector<AngleTerm>;  // Sorted.

  // The index of a generator's image, and its sign. The sign is 0 until it is known.
  using GeneratorImages = std::vector<std::pair<uint32_t, int>>;

  std::optional<Layer> encode_layer(const std::vector<Gate>& gates);
  template <typename Visitor>
  void visit_anticommuting_terms(const Layer& left, const Layer& right, const Visitor& visit_terms);
  bool prove_commutation(uint32_t left_index, uint32_t right_index);
  // Returns the index of the image of layers_[layer_index], if it is a layer.
  std::optional<uint32_t> find_layer_image(uint32_t layer_index, const QubitPermutation& permutation,
                                           GeneratorImages& generator_images);

  uint32_t qubit_count_;
  bool is_fermionic_;
  bool has_commuting_layers_ = true;
  WorkBudget budget_;
  std::map<SparsePauli, uint32_t> generator_indices_;
  std::vector<Generator> generators_;
  std::map<Layer, uint32_t> layer_indices_;
  std::vector<const Layer*> layers_;
  // The layers in circuit order, divided wherever a point ends.
  std::vector<std::vector<uint32_t>> segments_;
  std::map<std::pair<uint32_t, uint32_t>, bool> known_commutations_;
};

}  // namespace paulimesh
