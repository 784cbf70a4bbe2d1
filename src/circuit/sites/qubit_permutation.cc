#include "circuit/sites/qubit_permutation.h"

#include <bit>
#include <span>

#include "circuit/states/mapped_state.h"

namespace paulimesh {
namespace {

// Adds to each bit of `z` the parity of the higher bits of `x`. This converts the Z components of a string to its
// second Majorana operators, and back. Its first ones are the second ones plus `x`.
void toggle_jordan_wigner_strings(std::span<const uint64_t> x, std::span<uint64_t> z) {
  uint64_t carry = 0;
  for (size_t word = x.size(); word-- > 0;) {
    uint64_t parities = x[word];
    for (int shift = 1; shift < 64 && parities != 0; shift *= 2) parities ^= parities >> shift;
    z[word] ^= parities >> 1 ^ carry;
    carry ^= -(parities & 1);
  }
}

// Returns the power of i by which the ascending product of a string's Majorana operators differs from the string.
int compute_majorana_phase(std::span<const uint64_t> x, std::span<const uint64_t> z,
                           std::span<const uint64_t> second_operators) {
  int phase = 0;
  for (size_t word = 0; word < x.size(); ++word) {
    const uint64_t second = second_operators[word];
    if ((x[word] | second) == 0) continue;
    // X Y = i Z on a mode with both operators. The strings of higher modes give Y Z = i X and X Z = -i Y.
    const uint64_t crossed = x[word] & (z[word] ^ second);
    phase += std::popcount(second & (~x[word] | crossed)) - std::popcount(crossed & ~second);
  }
  return phase;
}

struct PermutationMap {
  [[nodiscard]] const PauliString& map_string(const PauliString& string) const {
    thread_local PauliString image;
    permutation->map_string(string, image);
    return image;
  }

  std::shared_ptr<const QubitPermutation> permutation;
};

class PermutedState : public MappedState<PermutationMap> {
 public:
  PermutedState(std::shared_ptr<const PreparedState> state, std::shared_ptr<const QubitPermutation> permutation)
      : MappedState(std::move(state), {std::move(permutation)}) {}

  [[nodiscard]] bool is_diagonal_product() const override { return get_state().is_diagonal_product(); }
  // All permutations of a state share its tables.
  [[nodiscard]] uint64_t get_byte_count() const override {
    return get_map().permutation->images.size() * sizeof(uint16_t);
  }
};

}  // namespace

void QubitPermutation::map_string(const PauliString& string, PauliString& image) const {
  const size_t word_count = string.x.size();
  thread_local std::vector<uint64_t> local_z;
  local_z = string.z;
  if (is_fermionic) toggle_jordan_wigner_strings(string.x, local_z);
  image.x.assign(word_count, 0);
  image.z.assign(word_count, 0);
  uint64_t inversions = 0;  // Its parity is that of the permutation of the modes with one Majorana operator.
  for (size_t word = 0; word < word_count; ++word) {
    for (uint64_t bits = string.x[word] | local_z[word]; bits != 0; bits &= bits - 1) {
      const int bit = std::countr_zero(bits);
      const uint32_t target = images[64 * word + bit];
      image.z[target / 64] |= (local_z[word] >> bit & 1) << target % 64;
      if ((string.x[word] >> bit & 1) == 0) continue;
      inversions ^= image.x[target / 64] >> target % 64;
      for (size_t higher = target / 64 + 1; higher < word_count; ++higher) inversions ^= image.x[higher];
      image.x[target / 64] |= uint64_t{1} << target % 64;
    }
  }
  image.phase = string.phase;
  if (!is_fermionic) return;
  int phase = string.phase + 2 * __builtin_parityll(inversions) - compute_majorana_phase(string.x, string.z, local_z);
  local_z = image.z;
  toggle_jordan_wigner_strings(image.x, image.z);
  phase += compute_majorana_phase(image.x, image.z, local_z);
  image.phase = static_cast<uint8_t>(phase & 3);
}

std::vector<uint32_t> list_support(const PauliString& string, bool is_fermionic) {
  std::vector<uint64_t> local_z = string.z;
  if (is_fermionic) toggle_jordan_wigner_strings(string.x, local_z);
  std::vector<uint32_t> support;
  for (uint32_t word = 0; word < local_z.size(); ++word) {
    for (uint64_t bits = string.x[word] | local_z[word]; bits != 0; bits &= bits - 1)
      support.push_back(64 * word + std::countr_zero(bits));
  }
  return support;
}

std::shared_ptr<const PreparedState> permute_state(std::shared_ptr<const PreparedState> state,
                                                   std::shared_ptr<const QubitPermutation> permutation) {
  return std::make_shared<PermutedState>(std::move(state), std::move(permutation));
}

}  // namespace paulimesh
