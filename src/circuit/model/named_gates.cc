#include "circuit/model/named_gates.h"

#include <array>
#include <bit>
#include <numbers>
#include <unordered_map>

namespace paulimesh {

// Appends rotations to a gate. In a `pattern`, character k describes operand k: I, X, Y or Z is a factor of the
// generator, and a lowercase x, y or z is a control, which selects the -1 eigenspace of that Pauli operator.
class GateDecomposer {
 public:
  GateDecomposer(std::span<const uint32_t> qubits, std::span<const LinearExpression> angles, UnitaryGate& gate,
                 LinearExpression* phase)
      : qubits_(qubits), angles_(angles), gate_(&gate), phase_(phase) {}

  [[nodiscard]] const LinearExpression& get_angle(size_t index) const { return angles_[index]; }

  // Appends exp(-i angle G / 2), where G is the generator times the projector (1 - P) / 2 of each control.
  // The projectors expand into one commuting rotation for each subset of the controls.
  void add_rotation(std::string_view pattern, const LinearExpression& angle) const {
    uint32_t controls = 0;
    uint32_t targets = 0;
    for (size_t index = 0; index < pattern.size(); ++index) {
      if (pattern[index] != 'I') (pattern[index] >= 'a' ? controls : targets) |= 1U << index;
    }
    const double scale = 1.0 / (1U << std::popcount(controls));
    if (targets == 0) add_global_phase(angle, -scale / 2);
    uint32_t subset = 0;
    do {
      append_rotation(make_generator(pattern, subset | targets),
                      angle * (std::popcount(subset) % 2 == 0 ? scale : -scale), *gate_);
      subset = (subset - controls) & controls;
    } while (subset != 0);
  }

  // Multiplies the eigenspace that the controls in `pattern` select by exp(i angle).
  void add_phase(std::string_view pattern, const LinearExpression& angle) const { add_rotation(pattern, angle * -2); }

  // Multiplies the gate by exp(i factor angle).
  void add_global_phase(const LinearExpression& angle, double factor = 1) const {
    if (phase_ != nullptr) *phase_ = *phase_ + angle * factor;
  }

 private:
  [[nodiscard]] SparsePauli make_generator(std::string_view pattern, uint32_t operand_mask) const {
    constexpr std::array kPaulis = {Pauli::kX, Pauli::kY, Pauli::kZ};
    SparsePauli generator;
    generator.reserve(static_cast<size_t>(std::popcount(operand_mask)));
    for (; operand_mask != 0; operand_mask &= operand_mask - 1) {
      const auto index = static_cast<size_t>(std::countr_zero(operand_mask));
      const char letter = pattern[index];
      generator.push_back({qubits_[index], kPaulis[static_cast<size_t>(letter - (letter >= 'a' ? 'x' : 'X'))]});
    }
    return generator;
  }

  std::span<const uint32_t> qubits_;
  std::span<const LinearExpression> angles_;
  UnitaryGate* gate_;
  LinearExpression* phase_;
};

namespace {

using Decomposer = const GateDecomposer&;
constexpr double kPi = std::numbers::pi;

void decompose_identity(Decomposer /*gate*/) {}

void add_euler_rotations(Decomposer gate, const LinearExpression& theta, const LinearExpression& phi,
                         const LinearExpression& lambda) {
  gate.add_global_phase(phi, 0.5);
  gate.add_global_phase(lambda, 0.5);
  if (theta.is_zero()) return gate.add_rotation("Z", phi + lambda);
  gate.add_rotation("Z", lambda);
  gate.add_rotation("Y", theta);
  gate.add_rotation("Z", phi);
}

void decompose_u3(Decomposer gate) {
  add_euler_rotations(gate, gate.get_angle(0), gate.get_angle(1), gate.get_angle(2));
}

void decompose_u2(Decomposer gate) { add_euler_rotations(gate, kPi / 2, gate.get_angle(0), gate.get_angle(1)); }

void decompose_p(Decomposer gate) { gate.add_phase("z", gate.get_angle(0)); }

void decompose_r(Decomposer gate) {
  add_euler_rotations(gate, gate.get_angle(0), gate.get_angle(1) - kPi / 2, kPi / 2 - gate.get_angle(1));
}

void decompose_h(Decomposer gate) {
  gate.add_rotation("Y", kPi / 2);
  gate.add_phase("x", kPi);
}

void decompose_cp(Decomposer gate) { gate.add_phase("zz", gate.get_angle(0)); }

// H = Ry(pi/4) Z Ry(-pi/4).
void decompose_ch(Decomposer gate) {
  gate.add_rotation("IY", -kPi / 4);
  gate.add_phase("zz", kPi);
  gate.add_rotation("IY", kPi / 4);
}

// The controlled form of exp(i gamma) U(theta, phi, lambda).
void add_controlled_unitary(Decomposer gate, const LinearExpression& gamma) {
  gate.add_rotation("zZ", gate.get_angle(2));
  gate.add_rotation("zY", gate.get_angle(0));
  gate.add_rotation("zZ", gate.get_angle(1));
  gate.add_phase("z", (gate.get_angle(1) + gate.get_angle(2)) * 0.5 + gamma);
}

void decompose_swap(Decomposer gate) {
  for (const auto* pattern : {"XX", "YY", "ZZ"}) gate.add_rotation(pattern, kPi / 2);
  gate.add_global_phase(kPi / 4);
}

// SWAP = exp(i pi/4) exp(-i pi (XX + YY + ZZ) / 4).
void decompose_cswap(Decomposer gate) {
  for (const auto* pattern : {"zXX", "zYY", "zZZ"}) gate.add_rotation(pattern, kPi / 2);
  gate.add_phase("z", kPi / 4);
}

void decompose_iswap(Decomposer gate) {
  for (const auto* pattern : {"XX", "YY"}) gate.add_rotation(pattern, -kPi / 2);
}

void decompose_dcx(Decomposer gate) {
  for (const auto* pattern : {"zx", "xz"}) gate.add_phase(pattern, kPi);
}

void decompose_ecr(Decomposer gate) {
  gate.add_rotation("ZX", kPi / 2);
  gate.add_phase("x", kPi);
}

// On the target: Z for controls 10, and Y = iXZ for controls 11.
void decompose_rccx(Decomposer gate) {
  gate.add_phase("zIz", kPi);
  gate.add_rotation("zzX", -kPi);
}

// On the target: iZ for controls 110, and iY = (iX)(iZ) for controls 111.
void decompose_rc3x(Decomposer gate) {
  gate.add_rotation("zzIZ", -kPi);
  gate.add_rotation("zzzX", -kPi);
}

// Name, qubits, angles, rotations.
constexpr auto kNamedGates = std::to_array<NamedGate>({
    {"id", 1, 0, 0, decompose_identity},
    {"u0", 1, 1, 0, decompose_identity},
    {"x", 1, 0, 1, [](Decomposer gate) { gate.add_phase("x", kPi); }},
    {"y", 1, 0, 1, [](Decomposer gate) { gate.add_phase("y", kPi); }},
    {"z", 1, 0, 1, [](Decomposer gate) { gate.add_phase("z", kPi); }},
    {"h", 1, 0, 2, decompose_h},
    {"s", 1, 0, 1, [](Decomposer gate) { gate.add_phase("z", kPi / 2); }},
    {"sdg", 1, 0, 1, [](Decomposer gate) { gate.add_phase("z", -kPi / 2); }},
    {"t", 1, 0, 1, [](Decomposer gate) { gate.add_phase("z", kPi / 4); }},
    {"tdg", 1, 0, 1, [](Decomposer gate) { gate.add_phase("z", -kPi / 4); }},
    {"sx", 1, 0, 1, [](Decomposer gate) { gate.add_phase("x", kPi / 2); }},
    {"sxdg", 1, 0, 1, [](Decomposer gate) { gate.add_phase("x", -kPi / 2); }},
    {"rx", 1, 1, 1, [](Decomposer gate) { gate.add_rotation("X", gate.get_angle(0)); }},
    {"ry", 1, 1, 1, [](Decomposer gate) { gate.add_rotation("Y", gate.get_angle(0)); }},
    {"rz", 1, 1, 1, [](Decomposer gate) { gate.add_rotation("Z", gate.get_angle(0)); }},
    {"p", 1, 1, 1, decompose_p},
    {"u1", 1, 1, 1, decompose_p},
    {"u2", 1, 2, 3, decompose_u2},
    {"r", 1, 2, 3, decompose_r},
    {"u3", 1, 3, 3, decompose_u3},
    {"u", 1, 3, 3, decompose_u3},
    {"cx", 2, 0, 3, [](Decomposer gate) { gate.add_phase("zx", kPi); }},
    {"cy", 2, 0, 3, [](Decomposer gate) { gate.add_phase("zy", kPi); }},
    {"cz", 2, 0, 3, [](Decomposer gate) { gate.add_phase("zz", kPi); }},
    {"ch", 2, 0, 5, decompose_ch},
    {"cs", 2, 0, 3, [](Decomposer gate) { gate.add_phase("zz", kPi / 2); }},
    {"csdg", 2, 0, 3, [](Decomposer gate) { gate.add_phase("zz", -kPi / 2); }},
    {"csx", 2, 0, 3, [](Decomposer gate) { gate.add_phase("zx", kPi / 2); }},
    {"swap", 2, 0, 3, decompose_swap},
    {"iswap", 2, 0, 2, decompose_iswap},
    {"dcx", 2, 0, 6, decompose_dcx},
    {"ecr", 2, 0, 2, decompose_ecr},
    {"crx", 2, 1, 2, [](Decomposer gate) { gate.add_rotation("zX", gate.get_angle(0)); }},
    {"cry", 2, 1, 2, [](Decomposer gate) { gate.add_rotation("zY", gate.get_angle(0)); }},
    {"crz", 2, 1, 2, [](Decomposer gate) { gate.add_rotation("zZ", gate.get_angle(0)); }},
    {"cp", 2, 1, 3, decompose_cp},
    {"cu1", 2, 1, 3, decompose_cp},
    {"rxx", 2, 1, 1, [](Decomposer gate) { gate.add_rotation("XX", gate.get_angle(0)); }},
    {"ryy", 2, 1, 1, [](Decomposer gate) { gate.add_rotation("YY", gate.get_angle(0)); }},
    {"rzz", 2, 1, 1, [](Decomposer gate) { gate.add_rotation("ZZ", gate.get_angle(0)); }},
    {"rzx", 2, 1, 1, [](Decomposer gate) { gate.add_rotation("ZX", gate.get_angle(0)); }},
    {"cu3", 2, 3, 7, [](Decomposer gate) { add_controlled_unitary(gate, 0); }},
    {"cu", 2, 4, 7, [](Decomposer gate) { add_controlled_unitary(gate, gate.get_angle(3)); }},
    {"ccx", 3, 0, 7, [](Decomposer gate) { gate.add_phase("zzx", kPi); }},
    {"ccz", 3, 0, 7, [](Decomposer gate) { gate.add_phase("zzz", kPi); }},
    {"cswap", 3, 0, 7, decompose_cswap},
    {"rccx", 3, 0, 7, decompose_rccx},
    {"c3x", 4, 0, 15, [](Decomposer gate) { gate.add_phase("zzzx", kPi); }},
    {"c3sqrtx", 4, 0, 15, [](Decomposer gate) { gate.add_phase("zzzx", kPi / 2); }},
    {"rc3x", 4, 0, 12, decompose_rc3x},
    {"c4x", 5, 0, 31, [](Decomposer gate) { gate.add_phase("zzzzx", kPi); }},
});

// Multiplies the state in which only the control of `pattern` is 1 by exp(i angle).
void add_exclusive_phase(Decomposer gate, std::string_view pattern) {
  gate.add_phase(pattern, gate.get_angle(0));
  gate.add_phase("zz", gate.get_angle(0) * -1);
}

void decompose_cphaseshift00(Decomposer gate) {
  for (const auto* pattern : {"Z", "IZ", "ZZ"}) gate.add_rotation(pattern, gate.get_angle(0) * -0.5);
  gate.add_global_phase(gate.get_angle(0), 0.25);
}

void decompose_pswap(Decomposer gate) {
  decompose_swap(gate);
  gate.add_rotation("ZZ", gate.get_angle(0));
  gate.add_global_phase(gate.get_angle(0), 0.5);
}

void decompose_xy(Decomposer gate) {
  for (const auto* pattern : {"XX", "YY"}) gate.add_rotation(pattern, gate.get_angle(0) * -0.5);
}

void decompose_gpi(Decomposer gate) {
  gate.add_phase("x", kPi);
  gate.add_rotation("Z", gate.get_angle(0) * 2);
}

void decompose_gpi2(Decomposer gate) {
  add_euler_rotations(gate, kPi / 2, gate.get_angle(0) - kPi / 2, kPi / 2 - gate.get_angle(0));
}

void decompose_ms(Decomposer gate) {
  gate.add_rotation("Z", gate.get_angle(0) * -1);
  gate.add_rotation("IZ", gate.get_angle(1) * -1);
  gate.add_rotation("XX", gate.get_angle(2));
  gate.add_rotation("Z", gate.get_angle(0));
  gate.add_rotation("IZ", gate.get_angle(1));
}

constexpr auto kBraketGates = std::to_array<NamedGate>({
    {"gpi", 1, 1, 2, decompose_gpi},
    {"gpi2", 1, 1, 3, decompose_gpi2},
    {"cphaseshift00", 2, 1, 3, decompose_cphaseshift00},
    {"cphaseshift01", 2, 1, 4, [](Decomposer gate) { add_exclusive_phase(gate, "Iz"); }},
    {"cphaseshift10", 2, 1, 4, [](Decomposer gate) { add_exclusive_phase(gate, "z"); }},
    {"pswap", 2, 1, 4, decompose_pswap},
    {"xy", 2, 1, 2, decompose_xy},
    {"ms", 2, 3, 5, decompose_ms},
});

}  // namespace

void NamedGate::append_rotations(std::span<const uint32_t> qubits, std::span<const LinearExpression> angles,
                                 UnitaryGate& gate, LinearExpression* phase) const {
  if (gate.rotations.empty()) gate.rotations.reserve(max_rotation_count);
  decompose(GateDecomposer(qubits, angles, gate, phase));
}

std::span<const NamedGate> list_named_gates() { return kNamedGates; }

std::span<const NamedGate> list_braket_gates() { return kBraketGates; }

std::span<const NamedGate> list_quantinuum_gates() {
  static constexpr auto kQuantinuumGates = std::to_array<NamedGate>({
      {"ZZ", 2, 0, 1, [](Decomposer gate) { gate.add_rotation("ZZ", std::numbers::pi / 2); }},
      {"Rxxyyzz", 2, 3, 3,
       [](Decomposer gate) {
         gate.add_rotation("XX", gate.get_angle(0));
         gate.add_rotation("YY", gate.get_angle(1));
         gate.add_rotation("ZZ", gate.get_angle(2));
       }},
  });
  return kQuantinuumGates;
}

const NamedGate* find_named_gate(std::string_view name) {
  static const auto kGatesByName = [] {
    std::unordered_map<std::string_view, const NamedGate*> gates;
    for (const NamedGate& gate : kNamedGates) gates.emplace(gate.name, &gate);
    return gates;
  }();
  const auto entry = kGatesByName.find(name);
  return entry == kGatesByName.end() ? nullptr : entry->second;
}

}  // namespace paulimesh
