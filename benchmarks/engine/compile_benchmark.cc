// Times compile_program on brickworks of a million gates, whose Clifford frame never repeats.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <random>

#include "compiler/test_circuits.h"

namespace paulimesh {
namespace {

constexpr size_t kGateCount = 1'000'000;

// Layers of single-qubit rotations by angles in [-3, 3] alternate with layers of cx gates or of small ZZ rotations.
Job make_brickwork_job(uint32_t qubit_count, bool uses_cx) {
  std::mt19937_64 generator(qubit_count);
  std::uniform_real_distribution<double> angles(-3, 3);
  Layers layers;
  for (size_t gate_count = 0; gate_count < kGateCount; gate_count += layers.back().size()) {
    const size_t layer_index = layers.size();
    std::vector<Gate>& layer = layers.emplace_back();
    if (layer_index % 2 == 0) {
      for (uint32_t qubit = 0; qubit < qubit_count; ++qubit)
        layer.push_back(make_pauli_gate({{qubit, static_cast<Pauli>(generator() % 3 + 1)}}, angles(generator)));
      continue;
    }
    for (uint32_t qubit = layer_index / 2 % 2; qubit + 1 < qubit_count; qubit += 2) {
      layer.push_back(uses_cx ? make_named_gate("cx", {qubit, qubit + 1})
                              : make_pauli_gate({{qubit, Pauli::kZ}, {qubit + 1, Pauli::kZ}}, angles(generator) / 10));
    }
  }
  return make_circuit_job(qubit_count, std::move(layers));
}

void print_compile_time(uint32_t qubit_count, bool uses_cx) {
  const Job job = make_brickwork_job(qubit_count, uses_cx);
  std::array<double, 3> seconds{};
  size_t step_count = 0;
  for (double& elapsed : seconds) {
    const auto start = std::chrono::steady_clock::now();
    const Program program = compile_program(job, {});
    elapsed = std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
    step_count = program.steps.size();
  }
  std::ranges::sort(seconds);
  fmt::print("{} on {} qubits: {:.2f} s ({:.2f}-{:.2f}), {} steps\n", uses_cx ? "cx" : "ZZ", qubit_count, seconds[1],
             seconds[0], seconds[2], step_count);
}

}  // namespace
}  // namespace paulimesh

int main() {
  for (const bool uses_cx : {true, false}) {
    for (const uint32_t qubit_count : {288, 1024, 4096}) paulimesh::print_compile_time(qubit_count, uses_cx);
  }
}
