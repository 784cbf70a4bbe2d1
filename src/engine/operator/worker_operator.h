#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string_view>

#include "engine/kernels/kernels.h"
#include "engine/operator/execution_context.h"
#include "engine/orbits/orbit_map.h"
#include "engine/terms/term_table.h"

namespace paulimesh {

// One worker's part of the operator, and the kernels and workspaces of the passes over it.
// Coefficients and cutoffs are scaled by a power of two, so that the squared norm is at most 1.
struct WorkerOperator {
  WorkerOperator(const Program& program, const EngineOptions& options, double scale,
                 ExecutionContext& execution_context);

  // Replaces the table with an empty one.
  void clear_terms();
  void set_thread_count(uint32_t thread_count);
  // Adds the term records of `records` to the store, while the index is absent. Returns their number.
  uint64_t store_records(std::string_view records, uint32_t thread_index);
  // Stores the occupied slots of `block` and their labels under the context's ownership. Returns their number.
  size_t label_block(TermId block, TermId* ids, Label* labels, uint32_t thread_index);
  // Returns the number of this worker's terms in each partition. With `counts_orbits`, a term counts for
  // all strings of its orbit.
  [[nodiscard]] std::vector<uint64_t> count_partition_terms(bool counts_orbits = false);
  // The number of strings of the operator that a slot stands for. It is 0 for a term that only the pair cache keeps.
  [[nodiscard]] uint64_t count_strings(TermId id) const {
    return orbits && layout.get_magnitude(table->get_store().get_columns(id)) == 0 ? 0 : get_orbit_size(id);
  }
  [[nodiscard]] uint64_t get_orbit_size(TermId id) const {
    return orbits && orbits->get_order() > 1 ? orbits->get_orbit_size(*table->get_store().get_orbit_code(id)) : 1;
  }
  // `basis` belongs to the program. The result is valid until a call with another basis.
  const WeightTable& get_weight_table(const Basis& basis);

  // Returns ScalingContext::cutoff for the end of a scaling span.
  [[nodiscard]] double get_scaling_cutoff(bool ends_step, bool is_backward) const;
  // Runs Kernels::scale_blocks on all blocks.
  void scale_blocks(const ScalingContext& scaling);
  // Describes all gates of `round`, without routing.
  [[nodiscard]] RoundContext make_round_context(const ScalingSpan& scaling_span, const RoundTable& round,
                                                bool is_backward);

  const Algebra algebra;
  const KeyFormat format;
  const ColumnLayout layout;
  const uint64_t index_ceiling;
  Truncation truncation;  // Of the present step.
  const std::unique_ptr<Kernels> kernels;
  const std::unique_ptr<const OrbitMap> orbits;  // Null for RoundPath::kSingleRounds without a symmetry.
  ExecutionContext& context;
  std::deque<Workspace> workspaces;  // One for each thread, or more. The next scaling pass collects their totals.
  std::unique_ptr<TermTable> table;
  double identity_coefficient = 0;  // Equal on all workers.
  double identity_tangent = 0;      // The same. Only amplitude damping changes it.

 private:
  RoundPath round_path_;
  bool has_exact_tangents_;
  TangentRaise forward_raise_;
  const Basis* weight_basis_ = nullptr;
  std::optional<WeightTable> weight_table_;  // Of weight_basis_.
};

}  // namespace paulimesh
