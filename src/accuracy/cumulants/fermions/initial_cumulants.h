#pragma once

#include <memory>
#include <span>
#include <vector>

#include "accuracy/cumulants/fermions/block.h"
#include "accuracy/cumulants/fermions/couplings.h"
#include "compiler/program.h"

namespace paulimesh::cumulants::fermions {

struct Cumulant {
  Block block;  // In ascending order.
  float value = 0;
};

// The cumulants of an initial state, computed from its expectation values.
class InitialCumulants {
 public:
  // `program` and `basis` must outlive the object.
  InitialCumulants(const Program& program, const Basis& basis, size_t state_index);
  ~InitialCumulants();
  InitialCumulants(const InitialCumulants&) = delete;
  InitialCumulants& operator=(const InitialCumulants&) = delete;

  [[nodiscard]] float compute_cumulant(const Block& block);
  // Returns nonzero cumulants, first those of the modes with the largest `mode_weights`. It examines pairs, quartets
  // that the state's parities single out, and quartets of nearby modes: at most `max_candidate_count` of each kind.
  std::vector<Cumulant> list_cumulants(const Couplings& couplings, std::span<const float> mode_weights,
                                       size_t max_candidate_count);

 private:
  struct Oracle;

  [[nodiscard]] double compute_moment(std::span<const Mode> modes);
  void examine_block(Block block, std::vector<Cumulant>& cumulants);
  void list_pairs(std::span<const Mode> modes, size_t max_count, std::vector<Cumulant>& cumulants);
  void list_parity_quartets(std::span<const Mode> modes, size_t max_count, std::vector<Cumulant>& cumulants);
  void list_nearby_quartets(const Couplings& couplings, std::span<const Mode> modes, size_t max_count,
                            std::vector<Cumulant>& cumulants);

  std::unique_ptr<Oracle> oracle_;
  // By mode. A string has a nonzero value only if the exclusive or of its modes' words is 0.
  std::vector<uint64_t> parity_words_;
};

}  // namespace paulimesh::cumulants::fermions
