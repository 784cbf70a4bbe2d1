#include "compiler/passes/segment.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "compiler/angle.h"
#include "compiler/interruption.h"

namespace paulimesh {
namespace {

// These constants determine the sweep positions, so they belong to kArithmeticVersion.
constexpr int64_t kInitialFactorAllowance = 1 << 18;
constexpr int64_t kFactorAllowancePerInputFactor = 4;

// Keeps the elements of a vector of strings distinct.
class StringInterner {
 public:
  explicit StringInterner(std::vector<BlockString>& strings)
      : strings_(strings), indices_(0, IndexKey{&strings}, IndexKey{&strings}) {}

  // Returns the index of `string`, and whether it was appended.
  std::pair<uint32_t, bool> intern_string(const BlockString& string) {
    strings_.push_back(string);
    const auto [entry, is_new] = indices_.insert(static_cast<uint32_t>(strings_.size() - 1));
    if (!is_new) strings_.pop_back();
    return {*entry, is_new};
  }

 private:
  // Hashes and compares indices by the strings that they refer to.
  struct IndexKey {
    const std::vector<BlockString>* strings;

    size_t operator()(uint32_t index) const { return (*strings)[index].compute_hash(); }
    bool operator()(uint32_t left, uint32_t right) const { return (*strings)[left] == (*strings)[right]; }
  };

  std::vector<BlockString>& strings_;
  boost::unordered_flat_set<uint32_t, IndexKey, IndexKey> indices_;
};

class SegmentBuilder {
 public:
  SegmentBuilder(Segment& segment, std::span<const double> parameter_values)
      : segment_(segment),
        parameter_values_(parameter_values),
        generators_(segment.generators),
        noise_strings_(segment.noise_strings) {}

  [[nodiscard]] bool is_scrambled() const { return factor_allowance_ < 0; }

  void add_gate(uint32_t gate_index) {
    const Gate& gate = *segment_.gates[gate_index];
    if (const auto* unitary = std::get_if<UnitaryGate>(&gate)) {
      for (size_t index = unitary->rotations.size(); index-- > 0;) add_rotation(gate_index, unitary->rotations[index]);
    } else if (const auto* channel = std::get_if<PauliChannel>(&gate)) {
      for (const PauliChannel::Error& error : channel->errors) add_instruction(gate_index, error.pauli, 0, nullptr);
    } else {
      for (const Pauli letter : {Pauli::kX, Pauli::kZ}) {
        add_instruction(gate_index, {{std::get<AmplitudeDamping>(gate).qubit, letter}}, 0, nullptr);
      }
    }
  }

 private:
  void add_rotation(uint32_t gate_index, const Rotation& rotation) {
    if (rotation.generator.empty()) return;  // A global phase.
    factor_allowance_ += kFactorAllowancePerInputFactor * std::ssize(rotation.generator);
    const ReducedAngle angle = reduce_angle(rotation, parameter_values_);
    if (angle.quarter_turns != 0) segment_.frame.prepend_rotation(rotation.generator, angle.quarter_turns);
    if (needs_instruction(rotation, angle)) add_instruction(gate_index, rotation.generator, angle.residual, &rotation);
  }

  void add_instruction(uint32_t gate_index, const SparsePauli& pauli, double angle, const Rotation* rotation) {
    segment_.frame.map_pauli(pauli, image_);
    const double sign = (image_.phase & 2) == 0 ? 1 : -1;
    image_.phase &= 1;
    const auto [index, is_new] = (rotation != nullptr ? generators_ : noise_strings_).intern_string(image_);
    if (is_new) factor_allowance_ -= static_cast<int64_t>(image_.count_factors());
    factor_allowance_ += std::ssize(pauli);
    segment_.instructions.push_back({gate_index, index, sign, angle, rotation});
  }

  Segment& segment_;
  std::span<const double> parameter_values_;
  StringInterner generators_;
  StringInterner noise_strings_;
  BlockString image_;
  // How many more factors the Clifford gates may add to distinct generators before the sequence counts as scrambling.
  int64_t factor_allowance_ = kInitialFactorAllowance;
};

std::optional<Segment> build_segment(GateSequence gates, uint32_t qubit_count, std::span<const double> parameter_values,
                                     bool stop_if_scrambled) {
  Segment segment{gates, {}, {}, {}, Tableau(qubit_count)};
  SegmentBuilder builder(segment, parameter_values);
  for (uint32_t gate_index = 0; gate_index < gates.size(); ++gate_index) {
    check_compiler_interruption();
    builder.add_gate(gate_index);
    if (stop_if_scrambled && builder.is_scrambled()) return std::nullopt;
  }
  return segment;
}

}  // namespace

Segment lower_gates(GateSequence gates, uint32_t qubit_count, std::span<const double> parameter_values) {
  return *build_segment(gates, qubit_count, parameter_values, false);
}

std::optional<Segment> try_lower_gates(GateSequence gates, uint32_t qubit_count,
                                       std::span<const double> parameter_values) {
  return build_segment(gates, qubit_count, parameter_values, true);
}

}  // namespace paulimesh
