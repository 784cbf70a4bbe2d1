#include "circuit/states/slater_determinant.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace paulimesh {
namespace {

using Complex = std::complex<double>;
using Vector = std::vector<Complex>;

// Relative tolerances.
constexpr double kMinIndependentNorm = 1e-8;
constexpr double kDegeneracyTolerance = 1e-10;
constexpr double kMinOffDiagonalMagnitude = 1e-16;
constexpr double kMinLocalOffDiagonalMagnitude = 1e-13;  // Relative to the site with the weakest hopping.

// std::abs and std::norm call the C library.
double square_magnitude(Complex value) { return value.real() * value.real() + value.imag() * value.imag(); }

double compute_norm(const Vector& vector) {
  double sum = 0;
  for (const Complex value : vector) sum += square_magnitude(value);
  return std::sqrt(sum);
}

void add_occupied_orbital(const Vector& orbital, double occupation, ComplexMatrix& correlations) {
  for (size_t row = 0; row < orbital.size(); ++row) {
    const Complex factor = std::conj(orbital[row]) * occupation;
    for (size_t column = 0; column < orbital.size(); ++column) correlations[row][column] += factor * orbital[column];
  }
}

void rotate_vectors(Vector& first, Vector& second, double cosine, Complex sine) {
  for (size_t index = 0; index < first.size(); ++index) {
    const Complex value = first[index];
    first[index] = cosine * value - sine * second[index];
    second[index] = cosine * second[index] + std::conj(sine) * value;
  }
}

// One step of Jacobi's method, which makes matrix[first][second] zero.
void eliminate_element(size_t first, size_t second, ComplexMatrix& matrix, ComplexMatrix& eigenvectors) {
  const double magnitude = std::sqrt(square_magnitude(matrix[first][second]));
  const double first_diagonal = matrix[first][first].real();
  const double second_diagonal = matrix[second][second].real();
  const double ratio = (second_diagonal - first_diagonal) / (2 * magnitude);
  const double tangent = std::copysign(1.0, ratio) / (std::abs(ratio) + std::sqrt(1 + ratio * ratio));
  const double cosine = 1 / std::sqrt(1 + tangent * tangent);
  const Complex sine = matrix[first][second] * (tangent * cosine / magnitude);
  rotate_vectors(matrix[first], matrix[second], cosine, sine);
  rotate_vectors(eigenvectors[first], eigenvectors[second], cosine, std::conj(sine));
  matrix[first][first] = first_diagonal - tangent * magnitude;
  matrix[second][second] = second_diagonal + tangent * magnitude;
  matrix[first][second] = matrix[second][first] = 0;
  for (size_t index = 0; index < matrix.size(); ++index) {
    matrix[index][first] = std::conj(matrix[first][index]);
    matrix[index][second] = std::conj(matrix[second][index]);
  }
}

// Eliminates the off-diagonal elements of at least `min_magnitude`.
void eliminate_elements(double min_magnitude, ComplexMatrix& matrix, ComplexMatrix& eigenvectors) {
  constexpr int kMaxSweepCount = 50;
  const size_t size = matrix.size();
  bool is_diagonal = false;
  for (int sweep = 0; sweep < kMaxSweepCount && !is_diagonal; ++sweep) {
    is_diagonal = true;
    for (size_t first = 0; first < size; ++first) {
      for (size_t second = first + 1; second < size; ++second) {
        if (square_magnitude(matrix[first][second]) < min_magnitude * min_magnitude) continue;
        eliminate_element(first, second, matrix, eigenvectors);
        is_diagonal = false;
      }
    }
  }
}

// Diagonalizes a Hermitian matrix, and returns its eigenvectors. The off-diagonal part of each row has the norm 0, or
// one from `min_norm` to 1.
ComplexMatrix diagonalize_matrix(ComplexMatrix& matrix, double min_norm) {
  ComplexMatrix eigenvectors(matrix.size(), Vector(matrix.size()));
  for (size_t index = 0; index < matrix.size(); ++index) eigenvectors[index][index] = 1;
  // Large elements go first. Otherwise a rotation would spread their rounding errors to rows with small ones.
  double magnitude = 0.1;
  while (magnitude > min_norm) {
    eliminate_elements(magnitude, matrix, eigenvectors);
    magnitude /= 10;
  }
  eliminate_elements(std::min(kMinOffDiagonalMagnitude, kMinLocalOffDiagonalMagnitude * min_norm), matrix,
                     eigenvectors);
  return eigenvectors;
}

}  // namespace

std::optional<ComplexMatrix> compute_slater_correlations(ComplexMatrix orbitals, size_t mode_count) {
  ComplexMatrix correlations(mode_count, Vector(mode_count));
  for (size_t index = 0; index < orbitals.size(); ++index) {
    Vector& orbital = orbitals[index];
    const double initial_norm = compute_norm(orbital);
    // The second pass of Gram-Schmidt removes the rounding error of the first.
    for (size_t count = 0; count < 2 * index; ++count) {
      const Vector& other = orbitals[count % index];
      Complex overlap = 0;
      for (size_t mode = 0; mode < mode_count; ++mode) overlap += std::conj(other[mode]) * orbital[mode];
      for (size_t mode = 0; mode < mode_count; ++mode) orbital[mode] -= overlap * other[mode];
    }
    const double norm = compute_norm(orbital);
    if (norm <= kMinIndependentNorm * initial_norm) return std::nullopt;
    for (Complex& amplitude : orbital) amplitude /= norm;
    add_occupied_orbital(orbital, 1, correlations);
  }
  return correlations;
}

FermiSea compute_fermi_sea(ComplexMatrix hamiltonian, size_t particle_count) {
  const size_t size = hamiltonian.size();
  ComplexMatrix correlations(size, Vector(size));
  if (particle_count == 0) return {std::move(correlations), std::nullopt};
  // The Fermi energy is within the hopping's norm of this potential. Energies relative to it, in units of the hopping,
  // resolve the levels near it however large the other potentials are.
  std::vector<double> potentials(size);
  for (size_t index = 0; index < size; ++index) potentials[index] = std::exchange(hamiltonian[index][index], 0).real();
  std::vector<double> sorted_potentials = potentials;
  std::ranges::sort(sorted_potentials);
  std::vector<double> hopping_norms(size);
  std::ranges::transform(hamiltonian, hopping_norms.begin(), compute_norm);
  const double max_norm = std::ranges::max(hopping_norms);
  const double scale = max_norm == 0 ? 1 : max_norm;
  double min_norm = 1;
  for (size_t index = 0; index < size; ++index) {
    hamiltonian[index][index] = potentials[index] - sorted_potentials[particle_count - 1];
    for (Complex& element : hamiltonian[index]) element /= scale;
    hopping_norms[index] /= scale;
    const double magnitude = kMinLocalOffDiagonalMagnitude * hopping_norms[index];
    if (std::isnormal(magnitude * magnitude)) min_norm = std::min(min_norm, hopping_norms[index]);
  }
  const ComplexMatrix orbitals = diagonalize_matrix(hamiltonian, min_norm);
  std::vector<double> energies(size);
  // Each is relative to the hopping of the orbital's own sites, so that a strong bond elsewhere merges no levels.
  std::vector<double> tolerances(size);
  for (size_t index = 0; index < size; ++index) {
    energies[index] = hamiltonian[index][index].real();
    for (size_t site = 0; site < size; ++site) {
      tolerances[index] += kDegeneracyTolerance * hopping_norms[site] * square_magnitude(orbitals[index][site]);
    }
  }
  std::vector<size_t> order(size);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t index) { return energies[index]; });
  const size_t fermi_index = order[particle_count - 1];
  std::vector<bool> is_at_fermi_level(size);
  OpenShell shell{.particle_count = particle_count, .correlations = ComplexMatrix(size, Vector(size))};
  for (size_t index = 0; index < size; ++index) {
    const double difference = energies[index] - energies[fermi_index];
    is_at_fermi_level[index] = std::abs(difference) <= std::max(tolerances[index], tolerances[fermi_index]);
    if (is_at_fermi_level[index]) {
      ++shell.orbital_count;
      add_occupied_orbital(orbitals[index], 1, shell.correlations);
    } else if (difference < 0) {
      --shell.particle_count;
    }
  }
  const double filling = static_cast<double>(shell.particle_count) / static_cast<double>(shell.orbital_count);
  for (size_t index = 0; index < size; ++index) {
    if (!is_at_fermi_level[index] && energies[index] > energies[fermi_index]) continue;
    add_occupied_orbital(orbitals[index], is_at_fermi_level[index] ? filling : 1, correlations);
  }
  if (shell.particle_count == shell.orbital_count) return {std::move(correlations), std::nullopt};
  return {std::move(correlations), std::move(shell)};
}

}  // namespace paulimesh
