#pragma once

#include <cstdint>
#include <memory>
#include <utility>

#include "circuit/states/prepared_state.h"

namespace paulimesh {

// A state in which a string has the value that its image under `StringMap::map_string` has in another state.
template <typename StringMap>
class MappedState : public PreparedState {
 public:
  MappedState(std::shared_ptr<const PreparedState> state, StringMap map)
      : state_(std::move(state)), map_(std::move(map)) {}

  [[nodiscard]] double get_expectation(const PauliString& string) const final {
    return state_->get_expectation(map_.map_string(string));
  }
  [[nodiscard]] uint64_t get_parities(const PauliString& string) const final {
    return state_->get_parities(map_.map_string(string));
  }
  [[nodiscard]] uint64_t get_dominant_parities(const PauliString& string) const final {
    return state_->get_dominant_parities(map_.map_string(string));
  }
  [[nodiscard]] bool has_small_values() const final { return state_->has_small_values(); }
  [[nodiscard]] bool is_sampled() const final { return state_->is_sampled(); }
  // The map preserves products, so it is applied once to each mode.
  [[nodiscard]] std::unique_ptr<const OrbitEvaluator> make_orbit_evaluator(const Basis& basis,
                                                                           const SymmetryGroup& group) const final {
    if (basis.algebra != Algebra::kMajorana) return nullptr;
    Basis mapped_basis{basis.algebra, {}};
    for (const PauliString& mode : basis.modes) mapped_basis.modes.push_back(map_.map_string(mode));
    return state_->make_orbit_evaluator(mapped_basis, group);
  }

 protected:
  [[nodiscard]] const PreparedState& get_state() const { return *state_; }
  [[nodiscard]] const StringMap& get_map() const { return map_; }

 private:
  std::shared_ptr<const PreparedState> state_;
  StringMap map_;
};

}  // namespace paulimesh
