#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/arithmetic.h"
#include "engine/terms/column_layout.h"
#include "engine/terms/key_format.h"

// Terms enter and leave a TermSet as the records of RecordCodec. A thread index is one of the ExecutionContext's pool.
namespace paulimesh {

// One move of a TermSet's terms to the owners that ExecutionContext::ownership names. If a method throws, the terms are
// invalid.
class TermMove {
 public:
  // Receives `term_count` terms as one string of records for each worker. Thread-safe.
  using SectionSink = std::function<void(std::span<const std::string> sections, uint64_t term_count)>;

  virtual ~TermMove() = default;

  // Returns the number of slots that the terms occupied in a table at the start, which limits the size of a batch.
  [[nodiscard]] virtual uint64_t get_slot_count() const = 0;
  // Estimates from a sample how many of the terms each worker owns. Precedes the first batch.
  virtual std::vector<uint64_t> estimate_owned_counts() = 0;
  // Removes the terms that other workers own from one of `batch_count` parts of the initial terms.
  virtual void extract_terms(uint32_t batch_index, uint32_t batch_count, const SectionSink& sink) = 0;
  // Adds the records of `sections`. Follows each call of extract_terms.
  virtual void insert_terms(std::span<const std::string_view> sections) = 0;
  virtual void finish_move() = 0;
};

// A worker's terms between two passes, whatever their storage. With a symmetry, each is its orbit's representative.
class TermSet {
 public:
  using TermVisitor = std::function<void(const PackedKey& key, const double* columns, uint32_t thread_index)>;
  using RecordSink = std::function<void(std::string_view records, uint32_t thread_index)>;

  virtual ~TermSet() = default;

  [[nodiscard]] virtual const KeyFormat& get_format() const = 0;
  [[nodiscard]] virtual ColumnLayout get_layout() const = 0;
  // Returns a lower bound on the term count, also after a pass has thrown.
  [[nodiscard]] virtual uint64_t count_reached_terms() const = 0;

  // Calls `visit_term` for all terms, in parallel.
  virtual void visit_terms(const TermVisitor& visit_term) const = 0;
  virtual void visit_terms_serially(const TermVisitor& visit_term) const = 0;
  // Calls `visit_term` in parallel for each term with the probability `fraction`.
  virtual void sample_terms(double fraction, const TermVisitor& visit_term) const = 0;

  // Adds the terms that `produce_records` passes to its argument, from any threads. Their keys are all new.
  virtual void insert_terms(const std::function<void(const RecordSink& add_records)>& produce_records) = 0;
  // No other method may be called until TermMove::finish_move.
  virtual std::unique_ptr<TermMove> start_move() = 0;
};

// The size of the sample of TermMove::estimate_owned_counts, in blocks of the store.
inline constexpr uint64_t kOwnerSampleBlockCount = 256;
// The size of a section of TermMove::extract_terms, in blocks of the store.
inline constexpr size_t kBlocksPerSection = 8;

// Returns a pseudorandom number in [0, 1) for a sample on the worker `rank`.
inline double draw_sample_uniform(uint64_t seed, uint32_t rank) {
  return 0x1p-53 * static_cast<double>(mix_bits(~seed + (uint64_t{rank} << 48)) >> 11);
}

}  // namespace paulimesh
