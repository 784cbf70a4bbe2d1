#include "reference/density_matrix.h"

#include <cmath>
#include <complex>
#include <string_view>

namespace paulimesh {
namespace {

using Complex = std::complex<double>;

class Matrix {
 public:
  // Constructs the zero matrix.
  explicit Matrix(uint32_t qubit_count) : size_(size_t{1} << qubit_count), entries_(size_ * size_) {}

  // Adds `factor` times a Pauli string.
  Matrix& add_string(Complex factor, const SparsePauli& pauli) {
    for (size_t column = 0; column < size_; ++column) {
      size_t row = column;
      Complex entry = factor;
      for (const auto& [qubit, letter] : pauli) {
        if (letter != Pauli::kX && (column >> qubit & 1) != 0) entry = -entry;
        if (letter == Pauli::kY) entry *= Complex(0, 1);
        if (letter != Pauli::kZ) row ^= size_t{1} << qubit;
      }
      entries_[row * size_ + column] += entry;
    }
    return *this;
  }

  // Adds (left right)^dagger.
  void add_adjoint_product(const Matrix& left, const Matrix& right) {
    for (size_t index = 0; index < entries_.size(); ++index) {
      if (left.entries_[index] == 0.0) continue;
      for (size_t column = 0; column < size_; ++column) {
        entries_[column * size_ + index / size_] +=
            std::conj(left.entries_[index] * right.entries_[index % size_ * size_ + column]);
      }
    }
  }

  [[nodiscard]] double compute_trace() const {
    double trace = 0;
    for (size_t index = 0; index < size_; ++index) trace += entries_[index * size_ + index].real();
    return trace;
  }

 private:
  size_t size_;
  std::vector<Complex> entries_;
};

class DensityMatrix {
 public:
  explicit DensityMatrix(std::string_view symbols) : zero_(static_cast<uint32_t>(symbols.size())), state_(zero_) {
    state_.add_string(1, {});
    for (uint32_t qubit = 0; qubit < symbols.size(); ++qubit) {
      const size_t symbol = std::string_view("+-01rl").find(symbols[qubit]);
      const SparsePauli stabilizer = {{qubit, static_cast<Pauli>(1 + symbol / 2)}};
      apply_kraus_operators({make_matrix(0.5, {}).add_string(symbol % 2 == 0 ? 0.5 : -0.5, stabilizer)});
    }
  }

  void apply_gate(const UnitaryGate& gate) {
    for (const Rotation& rotation : gate.rotations) {
      const double half_angle = rotation.constant / 2;
      apply_kraus_operators(
          {make_matrix(std::cos(half_angle), {}).add_string({0, -std::sin(half_angle)}, rotation.generator)});
    }
  }

  void apply_gate(const PauliChannel& channel) {
    std::vector<Matrix> operators;
    double remainder = 1;
    for (const PauliChannel::Error& error : channel.errors) {
      operators.push_back(make_matrix(std::sqrt(error.probability), error.pauli));
      remainder -= error.probability;
    }
    operators.push_back(make_matrix(std::sqrt(remainder), {}));
    apply_kraus_operators(operators);
  }

  // The operators are |0><0| + sqrt(1 - gamma) |1><1| and sqrt(gamma) |0><1|.
  void apply_gate(const AmplitudeDamping& damping) {
    const double survival = std::sqrt(1 - damping.gamma);
    const double decay = std::sqrt(damping.gamma);
    apply_kraus_operators(
        {make_matrix((1 + survival) / 2, {}).add_string((1 - survival) / 2, {{damping.qubit, Pauli::kZ}}),
         make_matrix(decay / 2, {{damping.qubit, Pauli::kX}})
             .add_string({0, decay / 2}, {{damping.qubit, Pauli::kY}})});
  }

  [[nodiscard]] double measure_observable(const Observable& observable) const {
    Matrix product = zero_;
    for (const ObservableTerm& term : observable.terms) {
      product.add_adjoint_product(make_matrix(term.coefficient, term.pauli), state_);
    }
    return product.compute_trace();
  }

 private:
  [[nodiscard]] Matrix make_matrix(Complex factor, const SparsePauli& pauli) const {
    return Matrix(zero_).add_string(factor, pauli);
  }

  // K rho K^dagger = (K (K rho)^dagger)^dagger
  void apply_kraus_operators(const std::vector<Matrix>& operators) {
    Matrix result = zero_;
    for (const Matrix& kraus_operator : operators) {
      Matrix half_product = zero_;
      half_product.add_adjoint_product(kraus_operator, state_);
      result.add_adjoint_product(kraus_operator, half_product);
    }
    state_ = std::move(result);
  }

  Matrix zero_;
  Matrix state_;
};

}  // namespace

std::vector<std::vector<double>> compute_noisy_values(const Job& job) {
  std::vector<std::vector<double>> values;
  for (const std::string& symbols : job.initial_states) {
    DensityMatrix state(symbols);
    std::vector<double>& state_values = values.emplace_back();
    for (uint64_t repetition = 0; repetition < job.circuit.repeat; ++repetition) {
      for (const std::vector<Gate>& layer : job.circuit.layers) {
        for (const Gate& gate : layer)
          std::visit([&](const auto& alternative) { state.apply_gate(alternative); }, gate);
      }
      state_values.push_back(state.measure_observable(job.observables.front()));
    }
  }
  return values;
}

}  // namespace paulimesh
