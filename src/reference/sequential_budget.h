#pragma once

#include <map>
#include <set>
#include <vector>

#include "engine/matrix/matrix_operator.h"

namespace paulimesh {

// The rule of matrix::MatrixOperator on the full operator, with ordered maps and without a bound on its search.
// It gives the same bits, and suits about 1e5 reachable strings. The program has no basis change.
class SequentialBudget {
 public:
  using ValueMap = std::map<ModeList, int64_t>;

  // The arguments must outlive the object.
  SequentialBudget(const Program& program, const matrix::OrbitHasher& hasher, const matrix::SelectionRule& rule);

  void begin_window(const matrix::Window& window);
  void apply_layer(const matrix::Layer& layer);
  void apply_absorption(double share);

  [[nodiscard]] ValueMap list_nonzero_values() const;

 private:
  struct Orbit {
    ModeList representative;
    uint32_t size = 0;  // 0 if the orbit vanishes.
  };
  struct Branch {
    ModeList modes;
    double angle = 0;  // With the sign of the branch.
  };

  const Orbit& find_orbit(const ModeList& modes);
  [[nodiscard]] std::vector<Branch> list_branches(const ModeList& modes,
                                                  const std::vector<matrix::Layer>& layers) const;
  [[nodiscard]] int compute_penalty(const ModeList& modes) const;
  [[nodiscard]] int compute_own_priority(const ModeList& modes, int64_t value) const;
  // By representative.
  std::map<ModeList, int> compute_priorities();
  [[nodiscard]] std::set<ModeList> choose_highest(const std::map<ModeList, int>& bins, uint64_t max_count) const;
  void select_strings();
  void compute_absorption_rates();
  [[nodiscard]] bool is_pair_kept(const ModeList& left, const ModeList& right) const;
  ValueMap compute_taylor_term(const matrix::Layer& layer, double angle_unit, double part_count, int order,
                               const ValueMap& operands);

  const matrix::OrbitHasher& hasher_;
  const matrix::SelectionRule& rule_;
  Algebra algebra_;
  StringMapper mapper_;
  std::map<ModeList, Orbit> orbits_;
  std::vector<matrix::Layer> totals_;
  ValueMap values_;  // Of all selected strings.
  std::set<ModeList> sources_;
  std::map<ModeList, float> absorption_rates_;
  double threshold_ = 0;
  double max_angle_norm_ = 0;
};

}  // namespace paulimesh
