#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "compiler/program.h"

namespace paulimesh::correction {

// The expectation values of a model's entries.
using ReferenceState = std::vector<double>;
inline constexpr uint32_t kIdentityEntry = 0;

// A gate acts on a reference state as rotations about some entries. The angle of each is the gate's, times `sign`,
// times the expectation values of `field_entries`. A generator that is an entry has one rotation, which is exact.
struct MeanFieldRotation {
  uint32_t entry = 0;
  double sign = 1;
  std::vector<uint32_t> field_entries;
};

// A reference state is a product over groups of modes. Models number the modes so that each group is contiguous.
struct ModeLayout {
  uint32_t group = 0;
  // Majorana algebra: the entry of this mode and a later mode m of its group is `offset` + m, modulo 2^32. If
  // `bit` is not 0, the mode alone has the entry `offset` + `bit`.
  // Pauli algebra: the entry of a string within the group is `offset` plus the sum of the `bit` of its modes.
  uint32_t offset = 0;
  uint32_t bit = 0;
  bool operator==(const ModeLayout&) const = default;
};

// A family of states that is described by the expectation values of few strings, its entries. Mode lists are in the
// model's numbering and in the convention of mode_algebra.h.
class ReferenceModel {
 public:
  virtual ~ReferenceModel() = default;

  [[nodiscard]] virtual std::optional<uint32_t> find_entry(std::span<const Mode> modes) const = 0;
  virtual void get_entry_modes(uint32_t entry, ModeList& modes) const = 0;
  [[nodiscard]] virtual std::vector<MeanFieldRotation> decompose_gate(std::span<const Mode> generator) const = 0;
  // Evolves `state` forward by the gate whose generator is `entry`.
  virtual void rotate_state(uint32_t entry, double cosine, double sine, ReferenceState& state) const = 0;

  Algebra algebra = Algebra::kPauli;
  uint32_t entry_count = 1;
  ModeList model_modes;             // By mode of the program.
  ModeList program_modes;           // By mode of the model.
  std::vector<ModeLayout> layouts;  // By mode of the model.
};

// For each mode, a hash of the stabilizers of an initial state that it anticommutes with. The XOR over a string's modes
// is 0 if its expectation value in that state is not.
using ModeSignatures = std::vector<uint64_t>;

// Tells whether the product of two modes, in ascending order, has a nonzero value in an initial state.
using CovarianceTest = std::function<bool(size_t state_index, Mode first, Mode second)>;

// Hartree-Fock: Gaussian states, with the modes that quadratic gates or an initial state connect as a group. The
// entries are the pairs of modes in a group, and the single modes of the last group, which may be empty. That makes
// every product state Gaussian. A mode has the value 0 in an initial state unless its signature in `parities` is 0.
std::unique_ptr<ReferenceModel> make_gaussian_model(std::span<const CompiledGate* const> gates,
                                                    std::span<const ModeSignatures> initial_states,
                                                    std::span<const ModeSignatures> parities,
                                                    const CovarianceTest& has_covariance,
                                                    const std::atomic<bool>* cancelled);

// Products of arbitrary states of blocks of strongly coupled qubits. The largest blocks are those nearest to
// `seed_mode`. The entries are all strings on a block.
std::unique_ptr<ReferenceModel> make_block_model(std::span<const CompiledGate* const> gates, uint32_t mode_count,
                                                 Mode seed_mode, const std::atomic<bool>* cancelled);

}  // namespace paulimesh::correction
