#include "circuit/states/gaussian_orbit_evaluator.h"

#include <boost/container/small_vector.hpp>
#include <cmath>
#include <optional>
#include <utility>

#include "circuit/states/image_classes.h"
#include "circuit/states/majorana_operators.h"

namespace paulimesh {
namespace {

// Covariances that differ by less are equal up to the rounding errors of their orbitals. Both constants belong to
// kArithmeticVersion.
constexpr double kCovarianceTolerance = 0x1p-42;
constexpr double kMinSignedCovariance = 0x1p-20;  // A smaller one determines no sign.

class GaussianOrbitEvaluator final : public OrbitEvaluator {
 public:
  GaussianOrbitEvaluator(const MajoranaMoments& moments, std::vector<uint32_t> signed_operators,
                         const SymmetryGroup& group)
      : moments_(moments),
        signed_operators_(std::move(signed_operators)),
        classes_(list_image_classes(group, signed_operators_.size(),
                                    [&](std::span<const Mode> images) { return find_invariant_signs(images); })) {}

  [[nodiscard]] double sum_image_expectations(std::span<const Mode> modes) const override {
    if (modes.size() % 2 != 0) return 0;
    boost::container::small_vector<uint32_t, 32> storage(modes.size(), boost::container::default_init);
    uint32_t* const indices = storage.data();
    double sum = 0;
    for (const ImageClass& image_class : classes_) {
      int sign_sum = image_class.sum_signs(modes);
      if (sign_sum == 0) continue;
      // The phase of the Hermitian string, times that of the moment, is negative for 2 and 4 modes out of every 8.
      size_t exchange_count = (modes.size() + 2) / 4;
      const Mode* const images = image_class.get_images().data();
      for (size_t count = 0; count < modes.size(); ++count) {
        const uint32_t signed_operator = signed_operators_[images[modes[count]]];
        size_t position = count;
        for (; position > 0 && indices[position - 1] > signed_operator / 2; --position)
          indices[position] = indices[position - 1];
        indices[position] = signed_operator / 2;
        exchange_count += count - position + signed_operator;
      }
      sign_sum *= 1 - 2 * static_cast<int>(exchange_count % 2);
      sum += sign_sum * moments_.compute_moment({indices, modes.size()});
    }
    return sum;
  }

 private:
  // The signs spread from mode to mode along the covariances, and each row is compared once all its signs are known.
  [[nodiscard]] std::optional<std::vector<uint8_t>> find_invariant_signs(std::span<const Mode> images) const {
    const size_t mode_count = images.size();
    std::vector<double> signs(mode_count);  // 0 while unknown.
    std::vector<double> row(mode_count);
    std::vector<double> image_row(mode_count);
    // Calls `accepts_entry` with each column and the entries of `mode` and its image, until it returns false.
    const auto compare_rows = [&](size_t mode, const auto& accepts_entry) {
      for (size_t matrix = 0; matrix < moments_.get_matrix_count(); ++matrix) {
        moments_.copy_row(matrix, signed_operators_[mode] / 2, row);
        moments_.copy_row(matrix, signed_operators_[images[mode]] / 2, image_row);
        for (size_t column = 0; column < mode_count; ++column) {
          if (!accepts_entry(column, get_entry(row, mode, column), get_entry(image_row, images[mode], images[column])))
            return false;
        }
      }
      return true;
    };
    std::vector<size_t> queue;
    for (size_t root = 0, index = 0; root < mode_count; ++root) {
      if (signs[root] != 0) continue;
      signs[root] = 1;
      for (queue.push_back(root); index < queue.size(); ++index) {
        const size_t mode = queue[index];
        const bool has_equal_magnitudes = compare_rows(mode, [&](size_t column, double entry, double image_entry) {
          if (signs[column] == 0 && std::abs(entry) > kMinSignedCovariance) {
            signs[column] = entry * image_entry > 0 ? signs[mode] : -signs[mode];
            queue.push_back(column);
          }
          return std::abs(std::abs(entry) - std::abs(image_entry)) <= kCovarianceTolerance;
        });
        if (!has_equal_magnitudes) return std::nullopt;
      }
    }
    std::vector<uint8_t> is_negated;
    for (size_t mode = 0; mode < mode_count; ++mode) {
      const auto has_equal_entry = [&](size_t column, double entry, double image_entry) {
        return std::abs(signs[mode] * signs[column] * entry - image_entry) <= kCovarianceTolerance;
      };
      if (!compare_rows(mode, has_equal_entry)) return std::nullopt;
      is_negated.push_back(signs[mode] < 0 ? 1 : 0);
    }
    return is_negated;
  }

  // `entries` is the row of the operator of `row_mode`.
  [[nodiscard]] double get_entry(std::span<const double> entries, size_t row_mode, size_t column_mode) const {
    const double entry = entries[signed_operators_[column_mode] / 2];
    return (signed_operators_[row_mode] ^ signed_operators_[column_mode]) % 2 == 0 ? entry : -entry;
  }

  const MajoranaMoments& moments_;
  // Twice the index of each mode's Majorana operator, plus 1 if the mode is its negative.
  std::vector<uint32_t> signed_operators_;
  std::vector<ImageClass> classes_;
};

}  // namespace

std::unique_ptr<const OrbitEvaluator> make_gaussian_orbit_evaluator(const MajoranaMoments& moments,
                                                                    size_t operator_count, const Basis& basis,
                                                                    const SymmetryGroup& group) {
  if (basis.algebra != Algebra::kMajorana || basis.modes.size() != operator_count) return nullptr;
  std::vector<uint32_t> signed_operators;
  std::vector<uint32_t> indices;
  for (const PauliString& mode : basis.modes) {
    const int phase = list_majorana_operators(mode, indices);
    if (indices.size() != 1) return nullptr;
    signed_operators.push_back(2 * indices.front() + phase / 2);
  }
  return std::make_unique<GaussianOrbitEvaluator>(moments, std::move(signed_operators), group);
}

}  // namespace paulimesh
