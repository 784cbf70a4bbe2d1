#include "circuit/states/slater_determinant.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <numeric>
#include <utility>

#include "circuit/model/portable_math.h"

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

double square_magnitude(double value) { return value * value; }
Complex conjugate_scalar(Complex value) { return std::conj(value); }
double conjugate_scalar(double value) { return value; }

template <typename Scalar>
using Matrix = std::vector<std::vector<Scalar>>;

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

template <typename Scalar>
void rotate_vectors(std::vector<Scalar>& first, std::vector<Scalar>& second, double cosine, Scalar sine) {
  for (size_t index = 0; index < first.size(); ++index) {
    const Scalar value = first[index];
    first[index] = cosine * value - sine * second[index];
    second[index] = cosine * second[index] + conjugate_scalar(sine) * value;
  }
}

// One step of Jacobi's method, which makes matrix[first][second] zero.
template <typename Scalar>
void eliminate_element(size_t first, size_t second, Matrix<Scalar>& matrix, Matrix<Scalar>& eigenvectors) {
  const double magnitude = std::sqrt(square_magnitude(matrix[first][second]));
  const double first_diagonal = std::real(matrix[first][first]);
  const double second_diagonal = std::real(matrix[second][second]);
  const double ratio = (second_diagonal - first_diagonal) / (2 * magnitude);
  const double tangent = std::copysign(1.0, ratio) / (std::abs(ratio) + std::sqrt(1 + ratio * ratio));
  const double cosine = 1 / std::sqrt(1 + tangent * tangent);
  const Scalar sine = matrix[first][second] * (tangent * cosine / magnitude);
  rotate_vectors(matrix[first], matrix[second], cosine, sine);
  rotate_vectors(eigenvectors[first], eigenvectors[second], cosine, conjugate_scalar(sine));
  matrix[first][first] = first_diagonal - tangent * magnitude;
  matrix[second][second] = second_diagonal + tangent * magnitude;
  matrix[first][second] = matrix[second][first] = 0;
  for (size_t index = 0; index < matrix.size(); ++index) {
    matrix[index][first] = conjugate_scalar(matrix[first][index]);
    matrix[index][second] = conjugate_scalar(matrix[second][index]);
  }
}

// Eliminates the off-diagonal elements of at least `min_magnitude`.
template <typename Scalar>
void eliminate_elements(double min_magnitude, Matrix<Scalar>& matrix, Matrix<Scalar>& eigenvectors) {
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
template <typename Scalar>
Matrix<Scalar> diagonalize_matrix(Matrix<Scalar>& matrix, double min_norm) {
  Matrix<Scalar> eigenvectors(matrix.size(), std::vector<Scalar>(matrix.size()));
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

// Real arithmetic gives the same bits for a real matrix, in a quarter of the time.
FermiSeaSolver::Spectrum compute_spectrum(ComplexMatrix matrix, double min_norm) {
  FermiSeaSolver::Spectrum spectrum;
  const auto solve_matrix = [&](auto scalar_matrix) {
    for (const auto& vector : diagonalize_matrix(scalar_matrix, min_norm)) {
      const size_t index = spectrum.orbitals.size();
      spectrum.orbitals.emplace_back(vector.begin(), vector.end());
      spectrum.energies.push_back(std::real(scalar_matrix[index][index]));
    }
  };
  Matrix<double> real_matrix;
  for (const Vector& row : matrix) {
    if (std::ranges::any_of(row, [](Complex value) { return value.imag() != 0; })) {
      solve_matrix(std::move(matrix));
      return spectrum;
    }
    std::ranges::transform(row, std::back_inserter(real_matrix.emplace_back()),
                           [](Complex value) { return value.real(); });
  }
  solve_matrix(std::move(real_matrix));
  return spectrum;
}

// The Fermi energy of `particle_count` fermions is within the hopping's norm of this potential.
double find_fermi_potential(const ComplexMatrix& hamiltonian, size_t particle_count) {
  std::vector<double> potentials(hamiltonian.size());
  for (size_t index = 0; index < hamiltonian.size(); ++index) potentials[index] = hamiltonian[index][index].real();
  std::ranges::sort(potentials);
  return potentials[particle_count - 1];
}

// Beyond this many temperatures from the chemical potential, an occupation is 0 or 1 to within 5e-18.
constexpr double kMaxThermalExponent = 40;

double compute_fermi_function(double energy, double temperature) {
  if (std::abs(energy) > kMaxThermalExponent * temperature) return energy < 0 ? 1 : 0;
  return 1 / (1 + portable_math::compute_exp(energy / temperature));
}

// Bisects between the levels that enclose the Fermi level.
double find_chemical_potential(std::vector<double> energies, double temperature, double mean_particle_count) {
  std::ranges::sort(energies);
  const double margin = 2 * kMaxThermalExponent * temperature;
  double lower = energies[std::min(static_cast<size_t>(mean_particle_count), energies.size() - 1)] - margin;
  double upper = energies[std::max<size_t>(static_cast<size_t>(std::ceil(mean_particle_count)), 1) - 1] + margin;
  // In a gap that is wider than both margins, the two bounds are exchanged and their mean is the solution.
  while (true) {
    const double middle = (lower + upper) / 2;
    if (upper - lower <= 1e-16 * temperature || middle == lower || middle == upper) return middle;
    double count = 0;
    for (const double energy : energies) count += compute_fermi_function(energy - middle, temperature);
    if (count == mean_particle_count) return middle;
    (count < mean_particle_count ? lower : upper) = middle;
  }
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

// Energies relative to `reference_energy`, in units of the hopping, resolve the levels near it however large the other
// potentials are.
FermiSeaSolver::EnergyScale FermiSeaSolver::update_spectrum(ComplexMatrix hamiltonian, double reference_energy) {
  const size_t size = hamiltonian.size();
  std::vector<double> potentials(size);
  for (size_t index = 0; index < size; ++index) potentials[index] = std::exchange(hamiltonian[index][index], 0).real();
  std::vector<double> hopping_norms(size);
  std::ranges::transform(hamiltonian, hopping_norms.begin(), compute_norm);
  const double max_norm = std::ranges::max(hopping_norms);
  const double scale = max_norm == 0 ? 1 : max_norm;
  double min_norm = 1;
  for (size_t index = 0; index < size; ++index) {
    hamiltonian[index][index] = potentials[index] - reference_energy;
    for (Complex& element : hamiltonian[index]) element /= scale;
    hopping_norms[index] /= scale;
    const double magnitude = kMinLocalOffDiagonalMagnitude * hopping_norms[index];
    if (std::isnormal(magnitude * magnitude)) min_norm = std::min(min_norm, hopping_norms[index]);
  }
  if (hamiltonian != scaled_hamiltonian_) {
    spectrum_ = compute_spectrum(hamiltonian, min_norm);
    scaled_hamiltonian_ = std::move(hamiltonian);
  }
  return {scale, std::move(hopping_norms)};
}

ComplexMatrix FermiSeaSolver::fill_orbitals(double temperature, double chemical_potential) const {
  const size_t size = spectrum_.energies.size();
  ComplexMatrix correlations(size, Vector(size));
  for (size_t index = 0; index < size; ++index) {
    const double occupation = compute_fermi_function(spectrum_.energies[index] - chemical_potential, temperature);
    if (occupation != 0) add_occupied_orbital(spectrum_.orbitals[index], occupation, correlations);
  }
  return correlations;
}

ComplexMatrix FermiSeaSolver::compute_thermal_state(ComplexMatrix hamiltonian, double temperature,
                                                    double mean_particle_count) {
  const size_t size = hamiltonian.size();
  if (mean_particle_count == 0 || mean_particle_count == static_cast<double>(size))
    return compute_fermi_sea(std::move(hamiltonian), static_cast<size_t>(mean_particle_count)).correlations;
  const double reference_energy =
      find_fermi_potential(hamiltonian, static_cast<size_t>(std::ceil(mean_particle_count)));
  const double scaled_temperature = temperature / update_spectrum(std::move(hamiltonian), reference_energy).unit;
  return fill_orbitals(scaled_temperature,
                       find_chemical_potential(spectrum_.energies, scaled_temperature, mean_particle_count));
}

ComplexMatrix FermiSeaSolver::compute_grand_canonical_state(ComplexMatrix hamiltonian, double temperature,
                                                            double chemical_potential) {
  return fill_orbitals(temperature / update_spectrum(std::move(hamiltonian), chemical_potential).unit, 0);
}

FermiSea FermiSeaSolver::compute_fermi_sea(ComplexMatrix hamiltonian, size_t particle_count) {
  const size_t size = hamiltonian.size();
  ComplexMatrix correlations(size, Vector(size));
  if (particle_count == 0) return {std::move(correlations), std::nullopt};
  const double reference_energy = find_fermi_potential(hamiltonian, particle_count);
  const std::vector<double> hopping_norms = update_spectrum(std::move(hamiltonian), reference_energy).hopping_norms;
  const ComplexMatrix& orbitals = spectrum_.orbitals;
  const std::vector<double>& energies = spectrum_.energies;
  // Each is relative to the hopping of the orbital's own sites, so that a strong bond elsewhere merges no levels.
  std::vector<double> tolerances(size);
  for (size_t index = 0; index < size; ++index) {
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
