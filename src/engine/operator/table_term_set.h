#pragma once

#include "engine/operator/term_set.h"
#include "engine/operator/worker_operator.h"

namespace paulimesh {

// The terms in WorkerOperator::table, without the zeros that only the branch cache keeps.
class TableTermSet final : public TermSet {
 public:
  explicit TableTermSet(WorkerOperator& state) : state_(state) {}

  [[nodiscard]] const KeyFormat& get_format() const override { return state_.format; }
  [[nodiscard]] ColumnLayout get_layout() const override { return state_.layout; }
  [[nodiscard]] uint64_t count_reached_terms() const override;
  void visit_terms(const TermVisitor& visit_term) const override;
  void visit_terms_serially(const TermVisitor& visit_term) const override;
  void sample_terms(double fraction, const TermVisitor& visit_term) const override;
  void insert_terms(const std::function<void(const RecordSink& add_records)>& produce_records) override;
  std::unique_ptr<TermMove> start_move() override;

 private:
  void visit_block(TermId block, const TermVisitor& visit_term, uint32_t thread_index) const;

  WorkerOperator& state_;
};

}  // namespace paulimesh
