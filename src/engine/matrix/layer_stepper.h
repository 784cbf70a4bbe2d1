#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "engine/matrix/layer_matrix.h"
#include "engine/matrix/operand_vector.h"

namespace paulimesh::matrix {

// What an operation did to the full operator, in the unit of the values or its square.
struct NormChange {
  int64_t lost_norm_squared = 0;  // May be negative for a layer.
  double error_l1 = 0;            // A bound on the 1-norm of the difference from the exact operation.
};

struct AbsorbedNorms {
  uint64_t norm_squared = 0;
  uint64_t l1_norm = 0;
};

// The time of a worker's own part of its products. Unlike that of a step, it tells the speed of the machine.
struct ProductRate {
  double seconds = 0;
  uint64_t work = 0;  // Entries and rows.
};

struct TermTotals {
  uint64_t norm_squared = 0;
  uint64_t term_count = 0;  // Nonzero ones, of the full operator.
  uint64_t stored_term_count = 0;
};

// Of this worker.
TermTotals compute_totals(const MatrixContext& context, const TermList& terms);

// Applies layers to the values of a TermList, or to another vector with one Value for each of its terms. Unless
// stated, its methods are collective, and their results cover all workers.
class LayerStepper {
 public:
  // The references must outlive the stepper.
  LayerStepper(const MatrixContext& context, const TermList& terms, const LayerMatrix& matrix,
               OperandRounding rounding);

  // Multiplies `values` by the exponential of the projected generator of `layer`, whose structure the matrix has.
  // The Taylor series has two terms for all entries. Further ones cover only pairs of sources, until the 2-norm of the
  // next is expected to be below `tolerance` units. Throws AccountingError if a product fails its exact check.
  NormChange apply_layer(const Layer& layer, double tolerance, std::span<Value> values, ProductRate& rate);
  // Damps each value by `share` of its absorption rate. It is not collective, and covers only this worker.
  AbsorbedNorms apply_absorption(double share, std::span<Value> values);

 private:
  struct Product;
  struct ProductTotals;
  struct OperandWidths {
    OperandVector::Width local = OperandVector::kByte;
    OperandVector::Width ghost = OperandVector::kByte;
  };

  template <uint32_t kOrder>
  [[nodiscard]] ProductTotals multiply_block(const Product& product, size_t block_index) const;
  [[nodiscard]] size_t count_blocks(const Product& product) const;
  // Sets `operands_`. Receives the operands of the ghosts, and multiplies local entries for as long as it waits. It
  // also replaces each of `totals` by its sum over the workers.
  void exchange_operands(Product& product, std::span<ProductTotals> totals, ProductRate& rate);
  // Follows exchange_operands. Returns the totals of this worker.
  ProductTotals multiply_operands(const Product& product, ProductRate& rate);

  MatrixContext context_;
  const TermList& terms_;
  const LayerMatrix& matrix_;
  OperandRounding rounding_;
  OperandVector operands_;
  OperandVector ghost_operands_;
  std::array<OperandWidths, 6> operand_widths_;  // By order; the last is for all later ones too.
  MappedArray<Value> odd_terms_;                 // Of the Taylor series; only the first has leaves.
  MappedArray<Value> even_terms_;                // For sources.
  MappedArray<uint64_t> early_sums_;             // By term; empty on a single worker.
  uint64_t selected_count_ = 0;                  // Strings of the full operator, with or without a value.
};

}  // namespace paulimesh::matrix
