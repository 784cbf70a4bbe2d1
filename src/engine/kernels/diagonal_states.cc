#include "engine/kernels/diagonal_states.h"

#include <algorithm>
#include <array>
#include <bit>

#include "circuit/states/prepared_state.h"

namespace paulimesh {
namespace {

constexpr size_t kMinDiagonalStateCount = 4;
constexpr size_t kMaxDiagonalMeanCount = 1 << 22;

}  // namespace

std::shared_ptr<const DiagonalStates> DiagonalStates::collect_states(const Program& program, uint32_t qubit_count) {
  const size_t state_count = program.initial_states.size();
  const auto is_basis_state = [&](const std::string& symbols) {
    return symbols.size() == qubit_count && symbols.find_first_not_of("01") == std::string::npos;
  };
  const bool is_prepared = !program.prepared_states.empty();
  if (state_count < kMinDiagonalStateCount || state_count * qubit_count > kMaxDiagonalMeanCount || program.correlator ||
      !(is_prepared ? std::ranges::all_of(program.prepared_states, &PreparedState::is_diagonal_product)
                    : std::ranges::all_of(program.initial_states, is_basis_state)))
    return nullptr;
  const auto states = std::make_shared<DiagonalStates>();
  states->means_.reserve(state_count * qubit_count);
  for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) {
    const PauliString string(qubit_count, {{qubit, Pauli::kZ}});
    for (size_t state = 0; state < state_count; ++state) {
      const double symbol_mean = program.initial_states[state][qubit] == '0' ? 1 : -1;
      states->means_.push_back(is_prepared ? program.prepared_states[state]->get_expectation(string) : symbol_mean);
    }
  }
  return states;
}

// The factors are multiplied in the order of PreparedState::get_expectation, which gives the same bits.
void DiagonalStates::add_expectations(const PauliString& string, std::span<double> sums) const {
  if (std::ranges::any_of(string.x, [](uint64_t word) { return word != 0; })) return;
  thread_local std::vector<const double*> rows;
  rows.clear();
  for (size_t word = 0; word < string.z.size(); ++word) {
    for (uint64_t bits = string.z[word]; bits != 0; bits &= bits - 1)
      rows.push_back(&means_[(64 * word + std::countr_zero(bits)) * sums.size()]);
  }
  const auto add_states = [&]<size_t kCount>(size_t first) {
    std::array<double, kCount> products;
    products.fill(string.phase == 0 ? 1 : -1);
    for (const double* row : rows) {
      for (size_t index = 0; index < kCount; ++index) products[index] *= row[first + index];
    }
    for (size_t index = 0; index < kCount; ++index) sums[first + index] += products[index];
  };
  constexpr size_t kBatchSize = 16;  // Its products stay in registers.
  size_t state = 0;
  for (; state + kBatchSize <= sums.size(); state += kBatchSize) add_states.operator()<kBatchSize>(state);
  for (; state < sums.size(); ++state) add_states.operator()<1>(state);
}

}  // namespace paulimesh
