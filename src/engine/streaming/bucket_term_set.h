#pragma once

#include "engine/operator/term_set.h"
#include "engine/streaming/bucketed_terms.h"

namespace paulimesh {

// The terms of `buckets`, while BucketedTerms::has_terms holds.
class BucketTermSet final : public TermSet {
 public:
  BucketTermSet(WorkerOperator& state, BucketedTerms& buckets) : state_(state), buckets_(buckets) {}

  [[nodiscard]] const KeyFormat& get_format() const override { return state_.format; }
  [[nodiscard]] ColumnLayout get_layout() const override { return state_.layout; }
  [[nodiscard]] uint64_t count_reached_terms() const override;
  void visit_terms(const TermVisitor& visit_term) const override;
  void visit_terms_serially(const TermVisitor& visit_term) const override;
  void sample_terms(double fraction, const TermVisitor& visit_term) const override;
  void insert_terms(const std::function<void(const RecordSink& add_records)>& produce_records) override;
  std::unique_ptr<TermMove> start_move() override;

 private:
  WorkerOperator& state_;
  BucketedTerms& buckets_;
};

}  // namespace paulimesh
