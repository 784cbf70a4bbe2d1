#include "circuit/states/cluster_state.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <utility>

#include "circuit/model/input_limits.h"
#include "circuit/model/portable_math.h"
#include "circuit/states/parity_hash.h"
#include "circuit/states/state_rotations.h"

namespace paulimesh {
namespace {

// Smaller expectation values are rounding residues.
constexpr double kMinMagnitude = 1e-15;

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
};

class ClusterState : public PreparedState {
 public:
  // `roots` has the same entry for the qubits of one cluster.
  ClusterState(std::span<const uint32_t> roots, std::span<const BlochVector> bloch_vectors,
               std::span<const Rotation> rotations)
      : members_(roots.size()) {
    for (uint32_t qubit = 0; qubit < roots.size(); ++qubit) {
      if (roots[qubit] == qubit) clusters_.push_back({{}, {1}, {}, {}});
      const size_t index = roots[qubit] == qubit ? clusters_.size() - 1 : members_[roots[qubit]].cluster;
      Cluster& cluster = clusters_[index];
      members_[qubit] = {index, static_cast<uint32_t>(2 * cluster.qubits.size())};
      cluster.qubits.push_back(qubit);
      const size_t size = cluster.table.size();
      cluster.table.reserve(4 * size);
      const auto [x, y, z] = bloch_vectors[qubit];
      for (const double component : {x, z, y}) {
        for (size_t string = 0; string < size; ++string) cluster.table.push_back(cluster.table[string] * component);
      }
    }
    for (const Rotation& rotation : rotations) {
      LocalString generator = 0;
      for (const auto& [qubit, pauli] : rotation.generator)
        generator |= static_cast<LocalString>(pauli) << members_[qubit].shift;
      rotate_pauli_table(generator, portable_math::compute_cos(rotation.constant),
                         portable_math::compute_sin(rotation.constant),
                         clusters_[members_[rotation.generator[0].qubit].cluster].table);
    }
    for (Cluster& cluster : clusters_) {
      for (LocalString string = 0; string < cluster.table.size(); ++string) {
        if (std::abs(cluster.table[string]) < kMinMagnitude) {
          cluster.table[string] = 0;
        } else if (const LocalString remainder = reduce_string(cluster.basis, string); remainder != 0) {
          cluster.basis.push_back(remainder);
        }
      }
      cluster.dominant_basis = find_dominant_basis(cluster.table);
      has_small_values_ = has_small_values_ || cluster.dominant_basis.size() < cluster.basis.size();
    }
  }

  [[nodiscard]] double get_expectation(const PauliString& string) const override {
    double value = string.phase == 0 ? 1 : -1;
    visit_clusters(string, [&](const Cluster& cluster, LocalString part) { value *= cluster.table[part]; });
    return value;
  }

  [[nodiscard]] uint64_t get_parities(const PauliString& string) const override {
    return compute_parities(string, &Cluster::basis);
  }
  [[nodiscard]] uint64_t get_dominant_parities(const PauliString& string) const override {
    return compute_parities(string, &Cluster::dominant_basis);
  }
  [[nodiscard]] bool has_small_values() const override { return has_small_values_; }

  // The dominant basis does not count, since this decides how the `prepare` of a stored job is read.
  [[nodiscard]] uint64_t get_byte_count() const override {
    uint64_t byte_count = members_.size() * (sizeof(Member) + sizeof(Cluster) - sizeof(StringBasis) + 96);
    for (const Cluster& cluster : clusters_) byte_count += cluster.table.size() * sizeof(double);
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
                                                        std::span<const Rotation> rotations, double& operation_count) {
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
  std::vector<double> table_sizes(roots.size(), 1);
  for (const uint32_t root : roots) table_sizes[root] *= 4;
  const double entry_count = std::accumulate(table_sizes.begin(), table_sizes.end(), 0.0);
  double work = 8 * entry_count;
  for (const Rotation& rotation : rotations) work += 1000 + table_sizes[roots[rotation.generator[0].qubit]];
  if (entry_count * sizeof(double) > kMaxPreparedStateBytes || operation_count + work > kMaxPreparationOperationCount) {
    return nullptr;
  }
  operation_count += work;
  return std::make_shared<ClusterState>(roots, bloch_vectors, rotations);
}

}  // namespace paulimesh
