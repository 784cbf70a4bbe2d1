#include "engine/correlators/product_state_evaluator.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/cancellation.h"
#include "engine/correlators/amplitude_table.h"
#include "engine/correlators/product_moment.h"

namespace paulimesh {
namespace {

// The copies of a group's terms that ProductMoment typically holds at once.
constexpr size_t kGroupCopyCount = 8;
// A table has whole orbits, so the groups are divided into batches. Each has about the larger of these string counts.
constexpr uint64_t kBatchStringsPerWorker = 1 << 17;
constexpr uint64_t kBatchStringsPerStoredTerm = 2;

// Calls visit_factor(qubit, pauli) for the factors of `string` below `qubit_count`.
template <typename Visitor>
void visit_string_factors(const PauliString& string, uint32_t qubit_count, const Visitor& visit_factor) {
  for (uint32_t word = 0; 64 * word < qubit_count; ++word) {
    for (uint64_t bits = string.x[word] | string.z[word]; bits != 0; bits &= bits - 1) {
      const int bit = std::countr_zero(bits);
      if (64 * word + bit >= qubit_count) return;
      visit_factor(64 * word + bit, static_cast<Pauli>((string.x[word] >> bit & 1) | (string.z[word] >> bit & 1) << 1));
    }
  }
}

// Calls visit_string(string, factor, coefficient, thread_index) for the strings of this worker's orbits for which
// is_selected(modes, element) holds.
template <typename Predicate, typename Visitor>
void visit_factor_strings(const Basis& basis, const ModeMultiplier& multiplier, CorrelatorPass& pass,
                          const Predicate& is_selected, const Visitor& visit_string) {
  const uint32_t tag_count = pass.get_correlator().get_tag_count();
  const uint32_t first_tag = basis.get_qubit_count() - tag_count;
  pass.visit_terms([&](const CorrelatorPass::Term& term) {
    if (term.modes.empty() || term.coefficient == 0) return;
    check_cancellation(pass.get_context().options.cancelled);
    thread_local PauliString string;
    const double coefficient = term.coefficient / pass.count_stabilizers(term);
    for (uint32_t element = 0; element < term.element_count; ++element) {
      if (!is_selected(term.modes, element)) continue;
      const SignedString image = pass.map_term(term, element);
      multiplier.multiply_modes(image.modes, nullptr, string);
      uint32_t factor = 0;
      while (factor + 1 < tag_count && string.get_pauli(first_tag + factor) == Pauli::kI) ++factor;
      visit_string(string, factor, image.is_negative != (string.phase != 0) ? -coefficient : coefficient,
                   term.thread_index);
    }
  });
}

// How many strings of each factor act on each qubit, and how many of those have X or Y there.
class SupportCounts {
 public:
  // Collective.
  SupportCounts(const Basis& basis, const ModeMultiplier& multiplier, CorrelatorPass& pass)
      : qubit_count_(basis.get_qubit_count() - pass.get_correlator().get_tag_count()),
        counts_(size_t{2} * qubit_count_ * pass.get_correlator().get_tag_count() + 1) {
    std::vector<Buffer<uint64_t>> thread_counts;
    while (thread_counts.size() < pass.get_thread_count())
      thread_counts.emplace_back(pass.get_execution().budget).assign_zeros(counts_.size());
    const auto select_all = [](std::span<const Mode> /*modes*/, uint32_t /*element*/) { return true; };
    visit_factor_strings(basis, multiplier, pass, select_all,
                         [&](const PauliString& string, uint32_t factor, double, uint32_t thread_index) {
                           ++thread_counts[thread_index][counts_.size() - 1];
                           visit_string_factors(string, qubit_count_, [&](uint32_t qubit, Pauli pauli) {
                             ++thread_counts[thread_index][get_index(factor, qubit) + (pauli == Pauli::kZ ? 0 : 1)];
                           });
                         });
    for (const Buffer<uint64_t>& counts : thread_counts)
      std::ranges::transform(counts_, counts, counts_.begin(), std::plus());
    pass.get_execution().workers.sum_words(counts_);
  }

  // Counts each stored term once for each element of the group.
  [[nodiscard]] uint64_t count_all_strings() const { return counts_.back(); }
  [[nodiscard]] uint64_t count_flips(uint32_t factor, uint32_t qubit) const {
    return counts_[get_index(factor, qubit) + 1];
  }
  [[nodiscard]] uint64_t count_strings(uint32_t factor, uint32_t qubit) const {
    return counts_[get_index(factor, qubit)] + count_flips(factor, qubit);
  }

 private:
  [[nodiscard]] size_t get_index(uint32_t factor, uint32_t qubit) const {
    return size_t{2} * (factor * qubit_count_ + qubit);
  }

  uint32_t qubit_count_;
  std::vector<uint64_t> counts_;
};

// Converts the strings of two factors to keys of an AmplitudeTable. A key has a bit for each flipped qubit along Z, and
// then a string of ProductMoment.
class FactorKeyEncoder {
 public:
  FactorKeyEncoder(const ProductState& state, const SupportCounts& counts, std::array<uint32_t, 2> factors,
                   Algebra algebra)
      : has_parity_strings_(algebra != Algebra::kPauli) {
    std::vector<std::pair<double, uint32_t>> shared_qubits;
    for (const auto& [x, y, z] : state.bloch_vectors) {
      const auto index = static_cast<uint32_t>(qubits_.size());
      Qubit& qubit = qubits_.emplace_back(Qubit{.means = {1, x, z, y}, .is_along_z = x == 0 && y == 0});
      if (qubit.is_along_z && counts.count_flips(factors[0], index) > 0 && counts.count_flips(factors[1], index) > 0) {
        qubit.flip_index = static_cast<uint32_t>(flip_qubits_.size());
        flip_qubits_.push_back(index);
      }
      const double pair_count = static_cast<double>(counts.count_strings(factors[0], index)) *
                                static_cast<double>(counts.count_strings(factors[1], index));
      if (pair_count > 0 && !(qubit.is_along_z && std::abs(z) == 1)) shared_qubits.emplace_back(pair_count, index);
    }
    std::ranges::sort(shared_qubits);
    for (const auto& [pair_count, index] : shared_qubits) {
      qubits_[index].string_index = static_cast<uint32_t>(bloch_vectors_.size());
      bloch_vectors_.push_back(state.bloch_vectors[index]);
    }
  }

  [[nodiscard]] size_t count_flip_words() const { return (flip_qubits_.size() + 63) / 64; }
  [[nodiscard]] size_t count_key_words() const {
    return count_flip_words() + ProductMoment::count_words(bloch_vectors_.size());
  }
  // Those of the qubits in a key's string.
  [[nodiscard]] const std::vector<std::array<double, 3>>& get_bloch_vectors() const { return bloch_vectors_; }

  // Returns a hash of the flips in the key of `string`. That of a product is the exclusive or of those of its factors.
  [[nodiscard]] uint64_t hash_flips(const PauliString& string) const {
    uint64_t hash = 0;
    for (const uint32_t qubit : flip_qubits_) hash ^= (string.x[qubit / 64] >> qubit % 64 & 1) * mix_bits(qubit + 1);
    return hash;
  }

  // Returns the amplitude of `string`, which is 0 if it contributes to no mean and no moment.
  std::complex<double> encode_string(const PauliString& string, double coefficient, std::vector<uint64_t>& key) const {
    key.assign(count_key_words(), 0);
    uint32_t phase = 0;
    visit_string_factors(string, static_cast<uint32_t>(qubits_.size()), [&](uint32_t index, Pauli pauli) {
      const Qubit& qubit = qubits_[index];
      if (qubit.flip_index != kNoIndex && pauli != Pauli::kZ) {
        // Y is i X Z.
        key[qubit.flip_index / 64] |= uint64_t{1} << qubit.flip_index % 64;
        if (pauli == Pauli::kX) return;
        ++phase;
        pauli = Pauli::kZ;
      }
      if (qubit.string_index == kNoIndex || (qubit.is_along_z && pauli != Pauli::kZ)) {
        coefficient *= qubit.means[static_cast<size_t>(pauli)];
      } else {
        ProductMoment::toggle_factor(qubit.string_index, pauli, key.data() + count_flip_words());
      }
    });
    if (has_parity_strings_ && coefficient != 0) remove_parity_strings(key);
    if ((phase & 2) != 0) coefficient = -coefficient;
    return (phase & 1) != 0 ? std::complex(0.0, coefficient) : std::complex(coefficient, 0.0);
  }

 private:
  static constexpr uint32_t kNoIndex = UINT32_MAX;

  struct Qubit {
    std::array<double, 4> means{};  // Indexed by Pauli.
    bool is_along_z = false;
    uint32_t flip_index = kNoIndex;
    uint32_t string_index = kNoIndex;
  };

  // A common factor of a group's strings changes no moment. That of the Jordan-Wigner mapping makes them short.
  void remove_parity_strings(std::vector<uint64_t>& key) const {
    uint32_t first_qubit = kNoIndex;
    for (size_t word = 0; word < count_flip_words(); ++word) {
      for (uint64_t bits = key[word]; bits != 0; bits &= bits - 1) {
        const uint32_t flipped_qubit = flip_qubits_[64 * word + std::countr_zero(bits)];
        for (uint32_t index = first_qubit; index < flipped_qubit; ++index) {
          if (qubits_[index].is_along_z && qubits_[index].string_index != kNoIndex)
            ProductMoment::toggle_factor(qubits_[index].string_index, Pauli::kZ, key.data() + count_flip_words());
        }
        first_qubit = first_qubit == kNoIndex ? flipped_qubit + 1 : kNoIndex;
      }
    }
  }

  bool has_parity_strings_;
  std::vector<Qubit> qubits_;
  std::vector<uint32_t> flip_qubits_;  // In ascending order.
  std::vector<std::array<double, 3>> bloch_vectors_;
};

// The terms of both factors that flip one set of qubits.
struct alignas(kCacheLineBytes) FlipGroup {
  std::span<const uint64_t> flips;
  std::array<ProductMoment::Sum, 2> sums{};
  Reservation reservation;
};

// Collective. Adds <A>, <B> and <A B> for the groups of `table` to `thread_sums`.
void add_group_moments(CorrelatorPass& pass, const FactorKeyEncoder& encoder, AmplitudeTable& table,
                       std::span<const Buffer<WideFixedPoint>> thread_sums) {
  ExecutionContext& execution = pass.get_execution();
  const size_t flip_word_count = encoder.count_flip_words();
  const ProductMoment moment(encoder.get_bloch_vectors(), pass.get_context().options.cancelled);
  std::vector<FlipGroup> groups;
  while (groups.size() < pass.get_thread_count())
    groups.push_back({.flips = {}, .reservation = Reservation(execution.budget)});
  const auto evaluate_group = [&](size_t index) {
    auto& [flips, sums, reservation] = groups[index];
    const uint64_t byte_count = kGroupCopyCount * (sums[0].size() + sums[1].size()) * sizeof(ProductMoment::Term);
    if (byte_count > reservation.get_bytes()) reservation.set_bytes(byte_count);
    if (std::ranges::none_of(flips, std::identity())) {
      for (const size_t side : {0, 1})
        thread_sums[index][side] += convert_to_wide_fixed_point(moment.compute_mean(sums[side]));
    }
    if (!sums[0].empty() && !sums[1].empty())
      thread_sums[index][2] += convert_to_wide_fixed_point(moment.compute_moment(sums[0], sums[1]));
    for (ProductMoment::Sum& sum : sums) sum.clear();
  };
  table.visit_masks(
      [&](std::span<const uint64_t> key, std::span<const AmplitudeTable::Amplitude> amplitudes, uint32_t thread_index) {
        FlipGroup& group = groups[thread_index];
        if (!std::ranges::equal(group.flips, key.first(flip_word_count))) evaluate_group(thread_index);
        group.flips = key.first(flip_word_count);
        for (const auto& [side, value] : amplitudes) group.sums[side].push_back({key.data() + flip_word_count, value});
      });
  execution.pool.run_tasks(groups.size(), [&](size_t index, uint32_t /*thread_index*/) { evaluate_group(index); });
}

// Collective. Returns <A>, <B> and <A B> for the two `factors` without their identities, in the units of `pass`. They
// do not depend on `batch_count`.
std::vector<double> compute_factor_moments(const Basis& basis, const ModeMultiplier& multiplier, CorrelatorPass& pass,
                                           const FactorKeyEncoder& encoder, std::array<uint32_t, 2> factors,
                                           uint64_t batch_count) {
  std::vector<uint64_t> mode_hashes(basis.modes.size());
  std::ranges::transform(basis.modes, mode_hashes.begin(),
                         [&](const PauliString& mode) { return encoder.hash_flips(mode); });
  const SymmetryGroup& group = pass.get_context().program.symmetry;
  const std::vector<Buffer<WideFixedPoint>> thread_sums = pass.make_thread_sums(3);
  for (uint64_t batch = 0; batch < batch_count; ++batch) {
    AmplitudeTable table(pass.get_execution(), encoder.count_key_words(), encoder.count_flip_words());
    const auto is_in_batch = [&](std::span<const Mode> modes, uint32_t element) {
      uint64_t hash = 0;
      for (const Mode mode : modes) hash ^= mode_hashes[element == 0 ? mode : group.elements[element].images[mode]];
      return (hash >> 32) * batch_count >> 32 == batch;
    };
    const auto add_string = [&](const PauliString& string, uint32_t factor, double coefficient, uint32_t thread_index) {
      if (factor != factors[0] && factor != factors[1]) return;
      thread_local std::vector<uint64_t> key;
      const std::complex<double> amplitude = encoder.encode_string(string, coefficient, key);
      table.add_amplitude(key.data(), factor == factors[0] ? 0 : 1,
                          {convert_to_fixed_point(amplitude.real()), convert_to_fixed_point(amplitude.imag())},
                          thread_index);
    };
    visit_factor_strings(basis, multiplier, pass, is_in_batch, add_string);
    add_group_moments(pass, encoder, table, thread_sums);
  }
  return pass.sum_values(thread_sums);
}

}  // namespace

CorrelatorColumn ProductStateEvaluator::evaluate_operator(CorrelatorPass& pass) const {
  const Correlator& correlator = pass.get_correlator();
  const CorrelatorOutput& output = correlator.outputs.front();
  const SupportCounts counts(basis_, multiplier_, pass);
  const uint64_t batch_string_count = std::max(
      kBatchStringsPerWorker * pass.get_execution().workers.get_size(),
      kBatchStringsPerStoredTerm * counts.count_all_strings() / pass.get_context().program.symmetry.get_order());
  const uint64_t batch_count = 1 + counts.count_all_strings() / correlator.component_count / batch_string_count;
  const double scale = pass.get_scale();
  CorrelatorColumn column;
  for (const ProductState& state : *correlator.product_states) {
    double value = 0;
    for (uint32_t component = 0; component < correlator.component_count; ++component) {
      const std::array factors = {output.first_factor + component, output.second_factor + component};
      const FactorKeyEncoder encoder(state, counts, factors, basis_.algebra);
      const std::vector<double> moments = compute_factor_moments(basis_, multiplier_, pass, encoder, factors,
                                                                 encoder.count_flip_words() > 0 ? batch_count : 1);
      const double first_constant = correlator.factor_identity_coefficients[factors[0]];
      const double second_constant = correlator.factor_identity_coefficients[factors[1]];
      value += (moments[2] / scale + first_constant * moments[1] + second_constant * moments[0]) / scale +
               first_constant * second_constant;
    }
    column.emplace_back(value);
  }
  return column;
}

}  // namespace paulimesh
