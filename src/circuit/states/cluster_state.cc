#include "circuit/states/cluster_state.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <optional>
#include <utility>

#include "circuit/model/input_limits.h"
#include "circuit/model/portable_math.h"
#include "circuit/states/amplitude_vector.h"
#include "circuit/states/parity_hash.h"
#include "circuit/states/state_rotations.h"

namespace paulimesh {
namespace {

// Smaller expectation values are rounding residues.
constexpr double kMinMagnitude = 1e-15;
// The table of a smaller cluster takes at most 128 KiB.
constexpr uint32_t kMinVectorQubitCount = 8;
// The bases of a state vector are found in a temporary table.
constexpr uint32_t kMaxVectorQubitCount = 11;

// A string on a cluster, with the value of its Pauli on member k in bits 2k and 2k + 1.
using LocalString = uint32_t;

// No element has an earlier one's highest bit.
using StringBasis = std::vector<LocalString>;

LocalString reduce_string(const StringBasis& basis, LocalString string) {
  for (const LocalString element : basis) string = std::min(string, string ^ element);
  return string;
}

// Selects commuting strings by descending magnitude of their values in `table`.
StringBasis find_dominant_basis(std::span<const double> table) {
  std::vector<LocalString> strings;
  for (LocalString string = 1; string < table.size(); ++string) {
    if (std::abs(table[string]) > kMaxSmallValue) strings.push_back(string);
  }
  std::ranges::stable_sort(strings, {}, [&](LocalString string) { return -std::abs(table[string]); });
  StringBasis basis;
  for (const LocalString string : strings) {
    const auto commutes_with_string = [&](LocalString element) {
      return std::popcount(((string & element >> 1) ^ (string >> 1 & element)) & 0x55555555U) % 2 == 0;
    };
    const LocalString remainder = reduce_string(basis, string);
    if (remainder != 0 && std::ranges::all_of(basis, commutes_with_string)) basis.push_back(remainder);
  }
  return basis;
}

struct Cluster {
  std::vector<uint32_t> qubits;
  std::vector<double> table;
  StringBasis basis;  // Spans the strings with a nonzero value.
  StringBasis dominant_basis;
  std::optional<AmplitudeVector> amplitudes{};  // In place of `table`.

  void add_qubit(uint32_t qubit, const BlochVector& vector) {
    qubits.push_back(qubit);
    if (amplitudes) {
      amplitudes->add_qubit(vector);
      return;
    }
    const size_t size = table.size();
    table.reserve(4 * size);
    const auto [x, y, z] = vector;
    for (const double component : {x, z, y}) {
      for (size_t string = 0; string < size; ++string) table.push_back(table[string] * component);
    }
  }

  void apply_rotation(LocalString generator, double angle) {
    if (amplitudes) {
      amplitudes->apply_rotation(generator, angle);
    } else {
      rotate_pauli_table(generator, portable_math::compute_cos(angle), portable_math::compute_sin(angle), table);
    }
  }

  void find_bases(StateForm form) {
    if (amplitudes && form == StateForm::kVectors) {
      while (basis.size() < 2 * qubits.size()) basis.push_back(LocalString{1} << basis.size());
      dominant_basis = basis;
      return;
    }
    if (amplitudes) table = amplitudes->compute_magnitude_table();
    for (LocalString string = 0; string < table.size(); ++string) {
      if (std::abs(table[string]) < kMinMagnitude) {
        table[string] = 0;
      } else if (basis.size() < 2 * qubits.size()) {
        if (const LocalString remainder = reduce_string(basis, string); remainder != 0) basis.push_back(remainder);
      }
    }
    dominant_basis = find_dominant_basis(table);
    if (amplitudes) table = std::vector<double>();
  }

  [[nodiscard]] double get_expectation(LocalString string) const {
    if (!amplitudes) return table[string];
    const double value = reduce_string(basis, string) == 0 ? amplitudes->compute_expectation(string) : 0;
    return std::abs(value) < kMinMagnitude ? 0 : value;
  }
};

class ClusterState : public PreparedState {
 public:
  // `roots` has the same entry for the qubits of one cluster. `uses_amplitudes` is indexed by root.
  ClusterState(std::span<const uint32_t> roots, const std::vector<bool>& uses_amplitudes,
               std::span<const BlochVector> bloch_vectors, std::span<const Rotation> rotations, StateForm form)
      : members_(roots.size()) {
    for (uint32_t qubit = 0; qubit < roots.size(); ++qubit) {
      if (roots[qubit] == qubit) clusters_.push_back({{}, {1}, {}, {}});
      const size_t index = roots[qubit] == qubit ? clusters_.size() - 1 : members_[roots[qubit]].cluster;
      Cluster& cluster = clusters_[index];
      members_[qubit] = {index, static_cast<uint32_t>(2 * cluster.qubits.size())};
      if (uses_amplitudes[qubit]) cluster.amplitudes.emplace();
      cluster.add_qubit(qubit, bloch_vectors[qubit]);
    }
    for (const Rotation& rotation : rotations) {
      LocalString generator = 0;
      for (const auto& [qubit, pauli] : rotation.generator)
        generator |= static_cast<LocalString>(pauli) << members_[qubit].shift;
      clusters_[members_[rotation.generator[0].qubit].cluster].apply_rotation(generator, rotation.constant);
    }
    for (Cluster& cluster : clusters_) {
      cluster.find_bases(form);
      has_small_values_ = has_small_values_ || cluster.dominant_basis.size() < cluster.basis.size();
    }
  }

  [[nodiscard]] double get_expectation(const PauliString& string) const override {
    double value = string.phase == 0 ? 1 : -1;
    visit_clusters(string, [&](const Cluster& cluster, LocalString part) { value *= cluster.get_expectation(part); });
    return value;
  }

  [[nodiscard]] uint64_t get_parities(const PauliString& string) const override {
    return compute_parities(string, &Cluster::basis);
  }
  [[nodiscard]] uint64_t get_dominant_parities(const PauliString& string) const override {
    return compute_parities(string, &Cluster::dominant_basis);
  }
  [[nodiscard]] bool has_small_values() const override { return has_small_values_; }
  [[nodiscard]] bool is_diagonal_product() const override {
    return std::ranges::all_of(clusters_, [](const Cluster& cluster) {
      return cluster.table.size() == 4 && cluster.table[0] == 1 && cluster.table[static_cast<size_t>(Pauli::kX)] == 0 &&
             cluster.table[static_cast<size_t>(Pauli::kY)] == 0;
    });
  }

  // Only three vectors of a Cluster count, since this decides how the `prepare` of a stored job is read.
  [[nodiscard]] uint64_t get_byte_count() const override {
    uint64_t byte_count = members_.size() * (sizeof(Member) + 3 * sizeof(StringBasis) + 96);
    for (const Cluster& cluster : clusters_)
      byte_count += cluster.amplitudes ? cluster.amplitudes->get_byte_count() : cluster.table.size() * sizeof(double);
    return byte_count;
  }

 private:
  struct Member {
    size_t cluster = 0;
    uint32_t shift = 0;
  };

  [[nodiscard]] uint64_t compute_parities(const PauliString& string, StringBasis Cluster::*basis) const {
    uint64_t parities = 0;
    visit_clusters(string, [&](const Cluster& cluster, LocalString part) {
      for (LocalString bits = reduce_string(cluster.*basis, part); bits != 0; bits &= bits - 1) {
        const int bit = std::countr_zero(bits);
        parities ^= get_parity_mask(cluster.qubits[bit / 2] + (bit % 2) * (members_.size() + 31));
      }
    });
    return parities;
  }

  // Visits the clusters on which `string` acts, in the order of their first such qubit.
  template <typename Visitor>
  void visit_clusters(const PauliString& string, const Visitor& visit_cluster) const {
    thread_local std::vector<LocalString> parts;  // All 0 between calls.
    thread_local std::vector<size_t> indices;
    if (parts.size() < clusters_.size()) parts.resize(clusters_.size());
    indices.clear();
    for (size_t word = 0; word < string.x.size(); ++word) {
      for (uint64_t bits = string.x[word] | string.z[word]; bits != 0; bits &= bits - 1) {
        const int bit = std::countr_zero(bits);
        const Member& member = members_[64 * word + bit];
        if (parts[member.cluster] == 0) indices.push_back(member.cluster);
        parts[member.cluster] |= ((string.x[word] >> bit & 1) | (string.z[word] >> bit & 1) << 1) << member.shift;
      }
    }
    for (const size_t index : indices) visit_cluster(clusters_[index], std::exchange(parts[index], 0));
  }

  std::vector<Member> members_;
  std::vector<Cluster> clusters_;
  bool has_small_values_ = false;
};

}  // namespace

std::shared_ptr<const PreparedState> make_cluster_state(std::span<const BlochVector> bloch_vectors,
                                                        std::span<const Rotation> rotations, double& operation_count,
                                                        StateForm form) {
  // The root of a cluster is its lowest qubit.
  std::vector<uint32_t> roots(bloch_vectors.size());
  std::iota(roots.begin(), roots.end(), 0);
  for (const Rotation& rotation : rotations) {
    for (const PauliFactor& factor : rotation.generator) {
      const uint32_t first = roots[rotation.generator[0].qubit];
      const uint32_t second = roots[factor.qubit];
      if (first != second) std::ranges::replace(roots, std::max(first, second), std::min(first, second));
    }
  }
  std::vector<uint32_t> qubit_counts(roots.size());
  std::vector<bool> uses_amplitudes(roots.size(), form != StateForm::kTables);
  for (uint32_t qubit = 0; qubit < roots.size(); ++qubit) {
    ++qubit_counts[roots[qubit]];
    if (!is_pure_state(bloch_vectors[qubit])) uses_amplitudes[roots[qubit]] = false;
  }
  std::vector<double> stored_counts(roots.size());  // Of doubles.
  double work = 0;
  for (uint32_t root = 0; root < roots.size(); ++root) {
    const uint32_t qubit_count = qubit_counts[root];
    if (qubit_count < kMinVectorQubitCount || qubit_count > kMaxVectorQubitCount) uses_amplitudes[root] = false;
    const double table_size = std::ldexp(1.0, static_cast<int>(2 * qubit_count));
    stored_counts[root] = uses_amplitudes[root] ? 2U << qubit_count : table_size;
    work += 8 * (form == StateForm::kVectors ? stored_counts[root] : table_size);
  }
  const double entry_count = std::accumulate(stored_counts.begin(), stored_counts.end(), 0.0);
  for (const Rotation& rotation : rotations) work += 1000 + stored_counts[roots[rotation.generator[0].qubit]];
  if (entry_count * sizeof(double) > kMaxPreparedStateBytes || operation_count + work > kMaxPreparationOperationCount) {
    return nullptr;
  }
  operation_count += work;
  return std::make_shared<ClusterState>(roots, uses_amplitudes, bloch_vectors, rotations, form);
}

}  // namespace paulimesh
