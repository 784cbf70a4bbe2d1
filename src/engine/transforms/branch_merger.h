#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <cstdint>
#include <mutex>
#include <span>
#include <string_view>
#include <vector>

#include "engine/operator/worker_operator.h"
#include "engine/orbits/string_mapper.h"

namespace paulimesh {

// The columns of a term that noise transforms. The tangent is 0 without a gradient.
struct DampedColumns {
  double coefficient = 0;
  double tangent = 0;

  // The number of columns in the record of a branch.
  static uint32_t count_record_columns(ColumnLayout layout) { return layout.has_gradient ? 2 : 1; }
  static DampedColumns read_columns(const double* columns, ColumnLayout layout) {
    return {columns[kCoefficientColumn], layout.has_gradient ? columns[kTangentColumn] : 0};
  }
  void write_columns(double* columns, ColumnLayout layout) const {
    columns[kCoefficientColumn] = coefficient;
    if (layout.has_gradient) columns[kTangentColumn] = tangent;
  }
  [[nodiscard]] double get_magnitude() const { return std::max(std::abs(coefficient), std::abs(tangent)); }
  DampedColumns operator*(double factor) const { return {coefficient * factor, tangent * factor}; }
};

// A sum in units of 2^-80, which does not depend on the order of the addends. Its range of 2^47 exceeds the 1-norm of
// any operator within kMaxScaledNorm.
class WideSum {
 public:
  void add_value(double value) { units_ += static_cast<__uint128_t>(static_cast<__int128_t>(value * 0x1p80)); }
  void add_sum(const WideSum& other) { units_ += other.units_; }
  [[nodiscard]] double get_value() const { return static_cast<double>(static_cast<__int128_t>(units_)) * 0x1p-80; }
  // Collective. Replaces the sum with the total over all workers.
  void sum_over_workers(WorkerGroup& workers);

 private:
  __uint128_t units_ = 0;
};

struct DampedColumnSums {
  WideSum coefficient;
  WideSum tangent;

  void add_columns(DampedColumns columns) {
    coefficient.add_value(columns.coefficient);
    if (columns.tangent != 0) tangent.add_value(columns.tangent);
  }
};

// Tallies a change by noise of a stored term that stands for `orbit_size` strings. Orbit rounds keep the slot of an
// absent term, with the coefficient 0.
inline void account_damped_change(const WorkerOperator& state, Workspace& workspace, double previous,
                                  double coefficient, uint64_t orbit_size) {
  workspace.damped_norm += orbit_size * (convert_to_wide_fixed_point(previous * previous) -
                                         convert_to_wide_fixed_point(coefficient * coefficient));
  if (!state.orbits || (previous == 0) == (coefficient == 0)) return;
  (previous == 0 ? workspace.totals.created_count : workspace.totals.erased_count) += orbit_size;
}

// Term records, and their number.
struct RecordBatch {
  std::string_view records;
  uint64_t count = 0;
};

// Adds the branches of amplitude damping to this worker's terms. A string can receive any number of them, so they are
// summed apart from its coefficient until all have arrived.
class BranchMerger {
 public:
  explicit BranchMerger(WorkerOperator& state);

  // Stores absent strings with coefficient 0. A branch to a string that was absent before the first call is truncated
  // unless it exceeds the cutoff. With orbits a record can be a fraction of a branch, so that is left to the sweep.
  void collect_branches(std::span<const RecordBatch> batches);
  void add_sums_to_coefficients();

 private:
  struct Target {
    DampedColumnSums sums;
    bool is_new = false;
  };
  struct alignas(kCacheLineBytes) Shard {
    std::mutex mutex;  // Guards `targets`, and the lookup and insertion of the keys whose hash selects the shard.
    boost::unordered_flat_map<TermId, Target> targets;
  };

  // Returns whether it has stored a term. `mapper` is null without a symmetry.
  bool collect_branch(const PackedKey& key, DampedColumns branch, StringMapper* mapper, uint32_t thread_index);

  WorkerOperator& state_;
  std::vector<Shard> shards_;
  Reservation reservation_;
};

}  // namespace paulimesh
