#include "circuit/states/state_preparation.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>

#include "circuit/model/input_limits.h"
#include "circuit/states/cluster_state.h"
#include "circuit/states/gaussian_state.h"

namespace paulimesh {
namespace {

// The tolerance of the compiler for the same decision.
constexpr double kCliffordTolerance = 1e-14;

// Maps a string P to C+ P C, for a Clifford circuit C.
class CliffordFrame {
 public:
  explicit CliffordFrame(uint32_t qubit_count) : qubit_count_(qubit_count) {
    for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) {
      for (const Pauli pauli : {Pauli::kX, Pauli::kZ}) images_.emplace_back(qubit_count, SparsePauli{{qubit, pauli}});
    }
  }

  // Appends a rotation by a multiple of pi/2 to C. It maps P to cos P + sin i G P if P anticommutes with G.
  void append_rotation(const SparsePauli& generator, uint32_t quarter_turns) {
    PauliString factor;
    map_string(PauliString(qubit_count_, generator), factor);
    factor.phase = static_cast<uint8_t>((factor.phase + quarter_turns) % 4);
    for (const auto& [qubit, pauli] : generator) {
      for (const bool is_z : {false, true}) {
        if (pauli == (is_z ? Pauli::kZ : Pauli::kX)) continue;
        PauliString& image = images_[2 * qubit + (is_z ? 1 : 0)];
        if (quarter_turns % 2 != 0) image *= factor;  // P i G = -i G P.
        image.phase ^= 2;
      }
    }
  }

  void map_string(const PauliString& string, PauliString& image) const {
    image.x.assign(string.x.size(), 0);
    image.z.assign(string.z.size(), 0);
    uint32_t phase = string.phase;
    image.phase = 0;
    for (size_t word = 0; word < string.x.size(); ++word) {
      phase += static_cast<uint32_t>(std::popcount(string.x[word] & string.z[word]));  // Y = i X Z.
      for (uint64_t bits = string.x[word]; bits != 0; bits &= bits - 1)
        image *= images_[2 * (64 * word + std::countr_zero(bits))];
      for (uint64_t bits = string.z[word]; bits != 0; bits &= bits - 1)
        image *= images_[2 * (64 * word + std::countr_zero(bits)) + 1];
    }
    image.phase = static_cast<uint8_t>((image.phase + phase) % 4);
  }

  [[nodiscard]] uint64_t get_byte_count() const {
    return images_.size() * (sizeof(PauliString) + qubit_count_ / 4 + 64);
  }

 private:
  uint32_t qubit_count_;
  std::vector<PauliString> images_;  // Of X and Z on each qubit.
};

// A state followed by a Clifford circuit.
class TransformedState : public PreparedState {
 public:
  TransformedState(std::shared_ptr<const PreparedState> state, CliffordFrame frame)
      : state_(std::move(state)), frame_(std::move(frame)) {}

  [[nodiscard]] double get_expectation(const PauliString& string) const override {
    return state_->get_expectation(map_string(string));
  }
  [[nodiscard]] uint64_t get_parities(const PauliString& string) const override {
    return state_->get_parities(map_string(string));
  }
  [[nodiscard]] uint64_t get_byte_count() const override { return state_->get_byte_count() + frame_.get_byte_count(); }

 private:
  [[nodiscard]] const PauliString& map_string(const PauliString& string) const {
    thread_local PauliString image;
    frame_.map_string(string, image);
    return image;
  }

  std::shared_ptr<const PreparedState> state_;
  CliffordFrame frame_;
};

}  // namespace

std::vector<BlochVector> list_bloch_vectors(std::string_view symbols) {
  std::vector<BlochVector> vectors(symbols.size());
  for (size_t qubit = 0; qubit < symbols.size(); ++qubit) {
    const size_t index = std::string_view("+-rl01").find(symbols[qubit]);
    if (index != std::string_view::npos) vectors[qubit][index / 2] = index % 2 == 0 ? 1 : -1;
  }
  return vectors;
}

std::shared_ptr<const PreparedState> prepare_state(const StateRecipe& recipe, std::span<const Rotation> rotations,
                                                   uint32_t qubit_count, double& operation_count) {
  constexpr double kQuarterTurn = std::numbers::pi / 2;
  CliffordFrame frame(qubit_count);
  bool has_clifford_gates = false;
  std::vector<Rotation> inner_rotations;
  uint64_t inner_factor_count = 0;
  for (const std::span<const Rotation> part : {std::span<const Rotation>(recipe.rotations), rotations}) {
    for (const Rotation& rotation : part) {
      operation_count += static_cast<double>(rotation.generator.size()) * (40 + qubit_count / 4.0);
      if (operation_count > kMaxPreparationOperationCount ||
          inner_factor_count > kMaxPreparedStateBytes / sizeof(PauliFactor))
        return nullptr;
      const double turn_count = std::nearbyint(rotation.constant / kQuarterTurn);
      if (std::abs(turn_count) < 1e3 && std::abs(rotation.constant - turn_count * kQuarterTurn) <= kCliffordTolerance) {
        const auto quarter_turns = static_cast<uint32_t>(static_cast<int32_t>(turn_count) & 3);
        if (quarter_turns != 0) frame.append_rotation(rotation.generator, quarter_turns);
        has_clifford_gates = true;
        continue;
      }
      PauliString generator;
      frame.map_string(PauliString(qubit_count, rotation.generator), generator);
      inner_rotations.push_back(
          {generator.list_factors(), generator.phase == 0 ? rotation.constant : -rotation.constant, {}});
      inner_factor_count += inner_rotations.back().generator.size();
    }
  }
  std::shared_ptr<const PreparedState> state;
  if (recipe.correlations.empty()) state = make_cluster_state(recipe.bloch_vectors, inner_rotations, operation_count);
  if (state == nullptr) state = make_gaussian_state(recipe, inner_rotations, qubit_count, operation_count);
  if (state == nullptr || !has_clifford_gates) return state;
  return std::make_shared<TransformedState>(std::move(state), std::move(frame));
}

}  // namespace paulimesh
