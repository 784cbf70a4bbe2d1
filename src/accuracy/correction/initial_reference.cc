#include "accuracy/correction/initial_reference.h"

#include <array>
#include <string_view>

#include "accuracy/correction/mode_algebra.h"
#include "base/arithmetic.h"

namespace paulimesh::correction {

ModeSignatures compute_mode_signatures(const Basis& basis, const std::string& state) {
  ModeSignatures signatures(basis.modes.size());
  for (size_t mode = 0; mode < signatures.size(); ++mode) {
    for (const auto& [qubit, pauli] : basis.modes[mode].list_factors()) {
      // The eigenstates of I, X, Z and Y, in the order of Pauli.
      constexpr std::array<std::string_view, 4> kEigenstates = {"", "+-", "01", "rl"};
      if (kEigenstates[static_cast<size_t>(pauli)].find(state[qubit]) == std::string_view::npos) {
        signatures[mode] ^= mix_bits(qubit + 1);
      }
    }
  }
  return signatures;
}

ReferenceState compute_initial_reference(const ReferenceModel& model, const Evaluator& evaluator, size_t state_index,
                                         const ModeSignatures& signatures) {
  ReferenceState reference(model.entry_count);
  ModeList modes;
  PauliString string;
  for (uint32_t entry = 0; entry < model.entry_count; ++entry) {
    model.get_entry_modes(entry, modes);
    uint64_t signature = 0;
    for (const Mode mode : modes) signature ^= signatures[model.program_modes[mode]];
    if (signature != 0) continue;
    const double sign = map_modes(model.algebra, model.program_modes, modes);
    evaluator.get_basis().multiply_modes(modes, string);
    reference[entry] = sign * evaluator.get_expectation(string, state_index);
  }
  return reference;
}

}  // namespace paulimesh::correction
