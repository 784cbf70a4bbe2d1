#pragma once

#include <cstddef>
#include <memory>
#include <unordered_map>
#include <vector>

#include "compiler/passes/repetition_plan.h"
#include "compiler/program.h"

namespace paulimesh {

struct CompileOptions {
  bool gradient = false;
  bool has_weight_limit = false;
  bool observable_exceeds_limit = false;
};

// Compiles the repetitions of a plan in turn. The steps of a repetition depend only on the basis at its start, so a
// basis that recurs costs a lookup by index.
class RepetitionCompiler {
 public:
  RepetitionCompiler(const RepetitionPlan& plan, const CompileOptions& options);

  [[nodiscard]] const std::shared_ptr<const Basis>& get_initial_basis() const { return initial_basis_; }
  // Returns the steps of the next repetition, with layers counted from its start. Valid until the next call.
  const std::vector<GrowthStep>& compile_next_repetition();

 private:
  struct Repetition {
    Tableau start;  // The tableau of the encoding at its start.
    std::vector<GrowthStep> steps;
    size_t successor = 0;
  };

  size_t find_or_add_repetition(const Tableau& start);
  [[nodiscard]] Encoding select_segment_encoding(const Segment& segment, const Encoding& current) const;
  void compile_segment(const PlannedSegment& planned, bool force_basis_change, Encoding& encoding,
                       std::vector<GrowthStep>& steps);
  std::shared_ptr<const Basis> intern_basis(const Encoding& encoding);
  OperationList intern_operations(std::vector<Operation> operations);

  const RepetitionPlan& plan_;
  CompileOptions options_;
  std::vector<Repetition> repetitions_;  // Those without steps are not compiled yet.
  size_t next_repetition_ = 0;
  std::unordered_map<Tableau, std::shared_ptr<const Basis>, TableauHash> bases_;
  std::unordered_map<size_t, OperationList> operation_lists_;  // By hash.
  std::shared_ptr<const Basis> initial_basis_;
};

}  // namespace paulimesh
