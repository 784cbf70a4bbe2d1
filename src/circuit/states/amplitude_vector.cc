#include "circuit/states/amplitude_vector.h"

#include <array>
#include <bit>
#include <cmath>
#include <utility>

#include "circuit/model/portable_math.h"

namespace paulimesh {
namespace {

using Amplitude = std::complex<double>;

constexpr uint32_t kPartialSumCount = 16;
constexpr double kPurityTolerance = 1e-14;
constexpr std::array<Amplitude, 4> kPowersOfI = {{{1, 0}, {0, 1}, {-1, 0}, {0, -1}}};

// Unlike the operator of std::complex, this has no branch for NaN.
Amplitude multiply_amplitudes(Amplitude left, Amplitude right) {
  return {left.real() * right.real() - left.imag() * right.imag(),
          left.real() * right.imag() + left.imag() * right.real()};
}

// Moves bit 2k to bit k.
uint32_t gather_even_bits(uint32_t bits) {
  uint32_t result = 0;
  for (uint32_t index = 0; bits != 0; ++index, bits >>= 2) result |= (bits & 1) << index;
  return result;
}

// A string as i^|x & z| X^x Z^z.
struct StringMasks {
  explicit StringMasks(uint32_t string) : x(gather_even_bits(string)), z(gather_even_bits(string >> 1)) {}

  [[nodiscard]] Amplitude get_phase() const { return kPowersOfI[std::popcount(x & z) % 4]; }
  [[nodiscard]] double get_sign(uint32_t index) const { return 1 - 2 * __builtin_parity(index & z); }

  uint32_t x;
  uint32_t z;
};

void apply_walsh_hadamard_transform(std::vector<double>& values) {
  for (size_t stride = 1; stride < values.size(); stride *= 2) {
    for (size_t first = 0; first < values.size(); first += 2 * stride) {
      for (size_t index = first; index < first + stride; ++index) {
        const double difference = values[index] - values[index + stride];
        values[index] += values[index + stride];
        values[index + stride] = difference;
      }
    }
  }
}

}  // namespace

bool is_pure_state(const BlochVector& vector) {
  const auto [x, y, z] = vector;
  return std::abs(x * x + y * y + z * z - 1) <= kPurityTolerance;
}

void AmplitudeVector::add_qubit(const BlochVector& vector) {
  // The larger column of the density matrix, normalized.
  const auto [x, y, z] = vector;
  const double diagonal = 1 + std::abs(z);
  const double norm = std::sqrt(diagonal * diagonal + x * x + y * y);
  Amplitude zero_amplitude = diagonal / norm;
  Amplitude one_amplitude(x / norm, (z < 0 ? -y : y) / norm);
  if (z < 0) std::swap(zero_amplitude, one_amplitude);
  const size_t size = amplitudes_.size();
  amplitudes_.resize(2 * size);
  for (size_t index = 0; index < size; ++index) {
    amplitudes_[size + index] = multiply_amplitudes(amplitudes_[index], one_amplitude);
    amplitudes_[index] = multiply_amplitudes(amplitudes_[index], zero_amplitude);
  }
}

void AmplitudeVector::apply_rotation(uint32_t generator, double angle) {
  const StringMasks masks(generator);
  const double cosine = portable_math::compute_cos(angle / 2);
  const Amplitude factor = multiply_amplitudes(masks.get_phase(), {0, -portable_math::compute_sin(angle / 2)});
  for (uint32_t index = 0; index < amplitudes_.size(); ++index) {
    const uint32_t partner = index ^ masks.x;
    if (partner < index) continue;
    const Amplitude first = amplitudes_[index];
    const Amplitude second = amplitudes_[partner];
    amplitudes_[index] = cosine * first + masks.get_sign(partner) * multiply_amplitudes(factor, second);
    amplitudes_[partner] = cosine * second + masks.get_sign(index) * multiply_amplitudes(factor, first);
  }
}

double AmplitudeVector::compute_expectation(uint32_t string) const {
  const StringMasks masks(string);
  // The terms of an index and its partner are conjugate up to the sign, so one of them suffices. The signs of the low
  // bits are applied last, which leaves independent sums in the inner loop.
  const uint32_t skipped_bit = std::bit_floor(masks.x) & ~(kPartialSumCount - 1);
  const Amplitude phase = masks.get_phase();
  const bool is_real = phase.imag() == 0;
  std::array<double, kPartialSumCount> sums{};
  for (uint32_t first = 0; first < amplitudes_.size(); first += kPartialSumCount) {
    if ((first & skipped_bit) != 0) continue;
    const double sign = masks.get_sign(first);
    for (uint32_t low = 0; low < kPartialSumCount; ++low) {
      const Amplitude product =
          multiply_amplitudes(std::conj(amplitudes_[(first + low) ^ masks.x]), amplitudes_[first + low]);
      sums[low] += sign * (is_real ? product.real() : product.imag());
    }
  }
  double sum = 0;
  for (uint32_t low = 0; low < kPartialSumCount; ++low) sum += masks.get_sign(low) * sums[low];
  return (phase.real() - phase.imag()) * (skipped_bit != 0 ? 2 : 1) * sum;
}

std::vector<double> AmplitudeVector::compute_magnitude_table() const {
  const size_t size = amplitudes_.size();
  std::vector<uint32_t> spread_bits(size);  // Bit k of the index is at bit 2k.
  for (size_t index = 1; index < size; ++index) spread_bits[index] = spread_bits[index / 2] << 2 | (index & 1);
  std::vector<double> table(size * size);
  std::vector<double> values(size);
  for (size_t x = 0; x < size; ++x) {
    // The sum of compute_expectation is real or imaginary, so one transform serves both parts.
    for (size_t index = 0; index < size; ++index) {
      const Amplitude product = multiply_amplitudes(std::conj(amplitudes_[index ^ x]), amplitudes_[index]);
      values[index] = product.real() + product.imag();
    }
    apply_walsh_hadamard_transform(values);
    for (size_t z = 0; z < size; ++z) table[spread_bits[x] | spread_bits[z] << 1] = std::abs(values[z]);
  }
  return table;
}

}  // namespace paulimesh
