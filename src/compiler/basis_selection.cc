#include "compiler/basis_selection.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

#include "compiler/jordan_wigner_order.h"
#include "pauli/hashing.h"

namespace paulimesh {
namespace {

constexpr size_t kMaxLengthSampleCount = 2048;
constexpr size_t kMaxLetterSampleCount = 65536;
// The number of generators in a typical stored term, which weighs generators against the observable.
constexpr double kTypicalBranchCount = 8;

// The generators that have each letter on one qubit. Both arrays are indexed by Pauli.
struct LetterUsage {
  std::array<uint32_t, 4> counts{};
  std::array<uint64_t, 4> support_hashes{};  // The sum of a hash of the qubits that each acts on.
};

// The stride is odd, so that a sample does not select one member of each XX, YY pair.
size_t get_sample_stride(size_t count, size_t max_sample_count) { return (count / max_sample_count) | 1; }

// Returns the mean distance of the sampled mode counts from `reference_length`.
double estimate_mean_distance(const Encoding& encoding, std::span<const BlockString> strings, double reference_length) {
  double total = 0;
  double sample_count = 0;
  const size_t stride = get_sample_stride(strings.size(), kMaxLengthSampleCount);
  for (size_t index = 0; index < strings.size(); index += stride) {
    total += std::abs(static_cast<double>(encoding.count_modes(strings[index])) - reference_length);
    ++sample_count;
  }
  return strings.empty() ? 0 : total / sample_count;
}

std::vector<LetterUsage> collect_letter_usage(uint32_t qubit_count, std::span<const BlockString> generators) {
  std::vector<LetterUsage> usage(qubit_count);
  const size_t stride = get_sample_stride(generators.size(), kMaxLetterSampleCount);
  for (size_t index = 0; index < generators.size(); index += stride) {
    uint64_t support_hash = 0;
    generators[index].visit_factors([&](PauliFactor factor) { support_hash = mix_hash(support_hash, factor.qubit); });
    generators[index].visit_factors([&](PauliFactor factor) {
      ++usage[factor.qubit].counts[static_cast<size_t>(factor.pauli)];
      usage[factor.qubit].support_hashes[static_cast<size_t>(factor.pauli)] += support_hash;
    });
  }
  return usage;
}

// Makes `tableau` exchange the letters `first` and `second` of `qubit`, up to signs.
void exchange_letters(Tableau& tableau, uint32_t qubit, Pauli first, Pauli second) {
  if (first == second) return;
  tableau.prepend_rotation({{qubit, static_cast<Pauli>(static_cast<int>(first) ^ static_cast<int>(second))}}, 1);
}

// Maps the rarest letter of each qubit to Y, the only letter that takes two modes.
Tableau select_letter_pairs(std::span<const LetterUsage> usage) {
  Tableau tableau(static_cast<uint32_t>(usage.size()));
  for (uint32_t qubit = 0; qubit < usage.size(); ++qubit) {
    const Pauli rarest = std::ranges::min({Pauli::kY, Pauli::kX, Pauli::kZ}, {}, [&](Pauli letter) {
      return usage[qubit].counts[static_cast<size_t>(letter)];
    });
    exchange_letters(tableau, qubit, rarest, Pauli::kY);
  }
  return tableau;
}

// Maps the letter that Jordan-Wigner strings use on each qubit to Z. The other two letters belong to the two Majorana
// modes of the qubit, and occur on the same supports in a circuit that conserves the particle number.
Tableau select_string_letters(std::span<const LetterUsage> usage) {
  Tableau tableau(static_cast<uint32_t>(usage.size()));
  for (uint32_t qubit = 0; qubit < usage.size(); ++qubit) {
    const auto [identity_hash, x_hash, z_hash, y_hash] = usage[qubit].support_hashes;
    if (x_hash == y_hash) continue;
    if (y_hash == z_hash) exchange_letters(tableau, qubit, Pauli::kX, Pauli::kZ);
    if (x_hash == z_hash) exchange_letters(tableau, qubit, Pauli::kY, Pauli::kZ);
  }
  return tableau;
}

}  // namespace

Encoding make_pauli_encoding(uint32_t qubit_count, Pauli composite_letter) {
  Encoding encoding{Algebra::kPauli, Tableau(qubit_count)};
  for (uint32_t qubit = 0; qubit < qubit_count; ++qubit)
    exchange_letters(encoding.tableau, qubit, composite_letter, Pauli::kY);
  return encoding;
}

double estimate_mean_length(const Encoding& encoding, std::span<const BlockString> strings) {
  return estimate_mean_distance(encoding, strings, 0);
}

Encoding select_encoding(uint32_t qubit_count, std::span<const BlockString> generators,
                         std::span<const BlockString> observable) {
  // A branch lengthens a key by the generator's length, less 2 for the Majorana mode that the two must share.
  const auto estimate_key_length = [&](const Encoding& encoding) {
    const double shared_length = encoding.algebra == Algebra::kMajorana ? 2 : 0;
    return estimate_mean_length(encoding, observable) +
           kTypicalBranchCount * estimate_mean_distance(encoding, generators, shared_length);
  };
  const std::vector<LetterUsage> usage = collect_letter_usage(qubit_count, generators);
  Encoding best{Algebra::kPauli, select_letter_pairs(usage)};
  double best_length = estimate_key_length(best);
  const auto try_majorana_tableau = [&](const Tableau& tableau) {
    Encoding candidate{Algebra::kMajorana, tableau};
    const double length = estimate_key_length(candidate);
    if (length >= best_length) return;
    best = std::move(candidate);
    best_length = length;
  };
  const auto try_string_letters = [&](const Tableau& letters) {
    try_majorana_tableau(letters);
    if (const auto order = infer_jordan_wigner_order(letters, generators)) {
      try_majorana_tableau(order->compose_after(letters));
    }
  };
  const Tableau identity(qubit_count);
  try_string_letters(identity);
  if (const Tableau letters = select_string_letters(usage); letters != identity) try_string_letters(letters);
  return best;
}

}  // namespace paulimesh
