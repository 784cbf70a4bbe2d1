#include "engine/matrix/layer_stepper.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <cmath>

#include "engine/matrix/worker_exchange.h"
#include "engine/state/run_errors.h"

namespace paulimesh::matrix {
namespace {

// These constants belong to kArithmeticVersion.
// A layer is applied in equal parts, in each of which no term has a larger 2-norm of angles.
constexpr double kMaxPartAngleNorm = 0.5;
constexpr uint32_t kMaxTaylorOrder = 64;

constexpr size_t kMinRangeSize = 8192;

uint64_t get_magnitude(int64_t value) { return value < 0 ? -value : value; }

// Fewer operands stay in a core's cache without a narrow copy.
size_t choose_copy_count(size_t operand_count) { return operand_count < 1 << 16 ? 0 : operand_count; }

// Adds its lifetime to a sum.
class SecondsAdder {
 public:
  explicit SecondsAdder(double& seconds) : seconds_(seconds) {}
  SecondsAdder(const SecondsAdder&) = delete;
  SecondsAdder& operator=(const SecondsAdder&) = delete;
  ~SecondsAdder() { seconds_ += std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time_).count(); }

 private:
  double& seconds_;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
};

struct DenseTotals {
  DenseTotals& operator+=(const DenseTotals& other) {
    norm_squared += other.norm_squared;
    term_count += other.term_count;
    stored_term_count += other.stored_term_count;
    l1_norm += other.l1_norm;
    return *this;
  }

  uint64_t norm_squared = 0;
  uint64_t term_count = 0;
  uint64_t stored_term_count = 0;
  uint64_t l1_norm = 0;
};

// Returns the sum of `sum_range(begin, end)` over ranges that cover the terms.
template <typename RangeSummer>
DenseTotals sum_ranges(const MatrixContext& context, size_t term_count, const RangeSummer& sum_range) {
  PerThread<DenseTotals> totals(context.pool);
  context.pool.run_ranges(term_count, kMinRangeSize, [&](size_t begin, size_t end, uint32_t thread_index) {
    run_vectorized(context.instruction_set, [&] { totals[thread_index] += sum_range(begin, end); });
  });
  return totals.compute_sum();
}

}  // namespace

TermTotals compute_totals(const MatrixContext& context, const TermList& terms) {
  const DenseTotals totals = sum_ranges(context, terms.size(), [&](size_t begin, size_t end) {
    const Value* const values = terms.values.data();
    const uint16_t* const orbit_sizes = terms.orbit_sizes.data();
    DenseTotals sums;
    for (size_t index = begin; index < end; ++index) {
      const uint64_t is_nonzero = values[index] != 0 ? 1 : 0;
      sums.norm_squared += static_cast<uint64_t>(int64_t{values[index]} * values[index]) * orbit_sizes[index];
      sums.term_count += is_nonzero * orbit_sizes[index];
      sums.stored_term_count += is_nonzero;
    }
    return sums;
  });
  return {totals.norm_squared, totals.term_count, totals.stored_term_count};
}

// Computes one term of the Taylor series from the previous one.
struct LayerStepper::Product {
  size_t layer = 0;
  uint32_t order = 0;
  const int64_t* weights = nullptr;
  double result_scale = 0;  // From a row's sum to its orbit size times the result.
  const Value* operands = nullptr;
  Value* results = nullptr;
  Value* values = nullptr;
  size_t early_block_count = 0;  // Whose local entries are in `early_sums_`.

  [[nodiscard]] std::span<const Entry> get_entries(const RowBlock& block) const {
    return order <= 2 ? block.get_entries(layer) : block.get_source_entries(layer);
  }
  // A block has too few entries to hide the latency of its first ones. `block_index` may be past the end.
  void prefetch_entries(const RowBlockList& blocks, size_t block_index) const {
    constexpr size_t kEntryCount = 256;
    if (block_index + 1 < blocks.size()) prefetch_into_l2(blocks[block_index + 1].offsets + 2 * layer);
    if (block_index >= blocks.size()) return;
    const std::span<const Entry> entries = get_entries(blocks[block_index]);
    for (size_t index = 0; index < std::min(kEntryCount, entries.size()); index += kCacheLineBytes / sizeof(Entry))
      prefetch_into_l2(&entries[index]);
  }
};

struct LayerStepper::ProductTotals {
  ProductTotals& operator+=(const ProductTotals& other) {
    check_sum += other.check_sum;
    result_norm_squared += other.result_norm_squared;
    gained_norm_squared += other.gained_norm_squared;
    result_l1 += other.result_l1;
    dropped_l1_low += other.dropped_l1_low;
    dropped_l1_high += other.dropped_l1_high;
    return *this;
  }
  [[nodiscard]] double get_dropped_l1() const {
    return static_cast<double>((__uint128_t{dropped_l1_high} << 32) + dropped_l1_low);
  }

  uint64_t check_sum = 0;
  uint64_t result_norm_squared = 0;
  uint64_t gained_norm_squared = 0;  // Modulo 2^64.
  uint64_t result_l1 = 0;
  // The operands' magnitudes times LayerMatrix::get_dropped_angles, as sums of the halves of each block's sum.
  uint64_t dropped_l1_low = 0;
  uint64_t dropped_l1_high = 0;
};

LayerStepper::LayerStepper(const MatrixContext& context, const TermList& terms, const LayerMatrix& matrix,
                           OperandRounding rounding)
    : context_(context),
      terms_(terms),
      matrix_(matrix),
      rounding_(rounding),
      operands_(context, choose_copy_count(terms.size())),
      ghost_operands_(
          context, matrix.get_ghosts() == nullptr ? 0 : choose_copy_count(matrix.get_ghosts()->get_max_ghost_count())),
      odd_terms_(context.budget, terms.size()),
      even_terms_(context.budget, terms.source_count),
      early_sums_(context.budget, matrix.get_ghosts() == nullptr ? 0 : terms.size()) {
  const DenseTotals totals = sum_ranges(context, terms.size(), [&](size_t begin, size_t end) {
    DenseTotals sums;
    for (size_t index = begin; index < end; ++index) sums.term_count += terms.orbit_sizes[index];
    return sums;
  });
  selected_count_ = sum_over_workers(context.workers, totals.term_count);
}

// The first product reads the values, so the second adds both results to them. kOrder is 3 for all later ones.
template <uint32_t kOrder>
LayerStepper::ProductTotals LayerStepper::multiply_block(const Product& product, size_t block_index) const {
  const RowBlock& block = matrix_.get_blocks()[block_index];
  alignas(kCacheLineBytes) std::array<uint64_t, kMaxBlockRowCount> sums;
  alignas(kCacheLineBytes) std::array<Value, kMaxBlockRowCount> results;
  const uint32_t row_count = block.row_count;
  if (block_index + 1 >= product.early_block_count) product.prefetch_entries(matrix_.get_blocks(), block_index + 1);
  if (const GhostColumns* ghosts = matrix_.get_ghosts())
    product.prefetch_entries(ghosts->get_blocks(), block_index + 1);
  if (block_index < product.early_block_count) {
    std::copy_n(&early_sums_[block.first_row], row_count, sums.begin());
  } else {
    std::fill_n(sums.begin(), row_count, 0);
    operands_.add_products(product.get_entries(block), product.weights, sums.data());
  }
  if (const GhostColumns* ghosts = matrix_.get_ghosts()) {
    ghost_operands_.add_products(product.get_entries(ghosts->get_blocks()[block_index]), product.weights, sums.data());
  }

  const Value* const operands = product.operands + block.first_row;
  const uint16_t* const orbit_sizes = terms_.orbit_sizes.data() + block.first_row;
  const float* const dropped_angles = matrix_.get_dropped_angles().data() + block.first_row;
  const OperandRounding rounding = rounding_;
  const double result_scale = product.result_scale * rounding.get_divisor();
  ProductTotals totals;
  uint64_t dropped_l1 = 0;
  for (uint32_t row = 0; row < row_count; ++row) {
    const double scale = result_scale * static_cast<double>(1.0F / static_cast<float>(orbit_sizes[row]));
    const auto result =
        static_cast<Value>(round_to_integer(static_cast<double>(static_cast<int64_t>(sums[row])) * scale));
    results[row] = result;
    totals.check_sum += sums[row] * static_cast<uint64_t>(rounding.round_value(operands[row]));
    const uint64_t magnitude = get_magnitude(result);
    totals.result_l1 += magnitude * orbit_sizes[row];
    totals.result_norm_squared += magnitude * orbit_sizes[row] * magnitude;
    if constexpr (kOrder <= 2)
      dropped_l1 += round_to_integer(std::abs(static_cast<double>(operands[row])) * dropped_angles[row]);
  }
  totals.dropped_l1_low = static_cast<uint32_t>(dropped_l1);
  totals.dropped_l1_high = dropped_l1 >> 32;
  if (kOrder == 1 || block.first_row < terms_.source_count)
    std::copy_n(results.begin(), row_count, product.results + block.first_row);
  if constexpr (kOrder >= 2) {
    Value* __restrict const values = product.values + block.first_row;
    for (uint32_t row = 0; row < row_count; ++row) {
      const auto value = static_cast<Value>(int64_t{values[row]} + results[row] + (kOrder == 2 ? operands[row] : 0));
      totals.gained_norm_squared +=
          static_cast<uint64_t>(int64_t{value} * value - int64_t{values[row]} * values[row]) * orbit_sizes[row];
      values[row] = value;
    }
  }
  return totals;
}

size_t LayerStepper::count_blocks(const Product& product) const {
  return product.order <= 2 ? matrix_.get_blocks().size() : matrix_.get_blocks().get_source_block_count();
}

void LayerStepper::exchange_operands(Product& product, std::span<ProductTotals> totals, ProductRate& rate) {
  // A width that has failed is not tried again for this order.
  auto& [width, ghost_width] = operand_widths_[std::min<size_t>(product.order, operand_widths_.size()) - 1];
  width = operands_.assign_values({product.operands, product.order <= 2 ? terms_.size() : terms_.source_count},
                                  rounding_, width);
  if (matrix_.get_ghosts() == nullptr) return;
  // A later product may turn out to be unnecessary.
  const size_t block_count = product.order <= 3 ? count_blocks(product) : 0;
  const auto multiply_early = [&] {
    constexpr size_t kThreadBlockCount = 64;
    constexpr size_t kMinTaskBlockCount = 8;
    const size_t first_block = product.early_block_count;
    const size_t count = std::min(kThreadBlockCount * context_.pool.get_thread_count(), block_count - first_block);
    const SecondsAdder timer(rate.seconds);
    context_.pool.run_ranges(count, kMinTaskBlockCount, [&](size_t begin, size_t end, uint32_t) {
      run_vectorized(context_.instruction_set, [&] {
        for (size_t index = first_block + begin; index < first_block + end; ++index) {
          const RowBlock& block = matrix_.get_blocks()[index];
          product.prefetch_entries(matrix_.get_blocks(), index + 1);
          std::fill_n(&early_sums_[block.first_row], block.row_count, 0);
          operands_.add_products(product.get_entries(block), product.weights, &early_sums_[block.first_row]);
        }
      });
    });
    product.early_block_count += count;
    return count != 0;
  };
  const WorkerGroup::IdleTask idle_task(context_.workers, multiply_early);
  std::vector<uint64_t> words(totals.size_bytes() / sizeof(uint64_t));
  std::ranges::copy(std::as_bytes(totals), std::as_writable_bytes(std::span(words)).begin());
  const std::span<const Value> ghost_values = matrix_.get_ghosts()->exchange_operands(
      {product.layer, product.order > 2},
      [&](std::span<const uint32_t> terms, Value* operands) { operands_.gather_operands(terms, operands); }, words);
  ghost_width = ghost_operands_.assign_values(ghost_values, OperandRounding(), ghost_width);
  std::ranges::copy(std::as_bytes(std::span(words)), std::as_writable_bytes(totals).begin());
}

LayerStepper::ProductTotals LayerStepper::multiply_operands(const Product& product, ProductRate& rate) {
  const size_t block_count = count_blocks(product);
  if (matrix_.get_ghosts() != nullptr) {
    rate.work += product.order <= 2 ? terms_.size() + matrix_.get_entry_count(product.layer)
                                    : terms_.source_count + matrix_.get_source_pair_entry_count(product.layer);
  }
  const SecondsAdder timer(rate.seconds);
  constexpr size_t kMaxTaskBlockCount = 16;
  const size_t task_block_count =
      std::clamp<size_t>(block_count / 16 / context_.pool.get_thread_count(), 1, kMaxTaskBlockCount);
  PerThread<ProductTotals> thread_totals(context_.pool);
  context_.pool.run_tasks((block_count + task_block_count - 1) / task_block_count,
                          [&](size_t task, uint32_t thread_index) {
                            run_vectorized(context_.instruction_set, [&] {
                              for (size_t index = task * task_block_count;
                                   index < std::min(block_count, (task + 1) * task_block_count); ++index) {
                                thread_totals[thread_index] += product.order == 1   ? multiply_block<1>(product, index)
                                                               : product.order == 2 ? multiply_block<2>(product, index)
                                                                                    : multiply_block<3>(product, index);
                              }
                            });
                          });
  return thread_totals.compute_sum();
}

NormChange LayerStepper::apply_layer(const Layer& layer, double tolerance, std::span<Value> values, ProductRate& rate) {
  const size_t layer_index = matrix_.find_layer(layer);
  const BranchBounds& bounds = matrix_.get_bounds();
  double share = 0;  // Of the window's angles, at most.
  for (size_t index = 0; index < layer.angles.size(); ++index) {
    if (layer.angles[index] != 0)
      share = std::max(share, std::abs(layer.angles[index]) / matrix_.get_total(layer_index).angles[index]);
  }
  if (bounds.angle_norm * share == 0) return {};
  const double part_count = std::ceil(bounds.angle_norm * share / kMaxPartAngleNorm);
  share /= part_count;
  const double angle_unit = matrix_.choose_angle_unit(share);
  const std::vector<int64_t> weights = matrix_.list_weights(layer.angles, angle_unit * part_count);

  // The error of a polynomial p(t) is at most the integral of A p - p' from 0 to 1, to which each order contributes.
  NormChange change;
  const auto selected_count = static_cast<double>(selected_count_);
  const double angle_error = 0.5 * angle_unit * static_cast<double>(bounds.branch_count);
  const double rounding_error = share * bounds.angle_sum * selected_count * (rounding_.get_divisor() >> 1);
  for (int part = 0; part < part_count; ++part) {
    const Value* operands = values.data();
    double operand_norm = 0;
    double operand_l1 = 2 * kMaxNorm * std::sqrt(selected_count);
    const auto prepare_product = [&](uint32_t order, std::span<ProductTotals> previous_totals) {
      Value* const results = order % 2 == 1 ? odd_terms_.data() : even_terms_.data();
      Product product{layer_index, order,        weights.data(), angle_unit / order, std::exchange(operands, results),
                      results,     values.data()};
      exchange_operands(product, previous_totals, rate);
      return product;
    };
    // The totals that tell whether the series continues travel with the operands of its next product.
    std::array<ProductTotals, 2> recent_totals;
    for (uint32_t order = 1; order <= 2; ++order)
      recent_totals[order - 1] = multiply_operands(prepare_product(order, {}), rate);
    Product next_product = prepare_product(3, recent_totals);
    for (uint32_t order = 1;; ++order) {
      if (order > 2) {
        recent_totals[1] = multiply_operands(next_product, rate);
        next_product = prepare_product(order + 1, std::span(recent_totals).last(1));
      }
      const ProductTotals& totals = recent_totals[order == 1 ? 0 : 1];
      if (totals.check_sum != 0) {
        throw AccountingError(
            fmt::format("a layer's product is not orthogonal to its operands; their sum is {:#x}", totals.check_sum));
      }
      change.lost_norm_squared -= static_cast<int64_t>(totals.gained_norm_squared);
      const double norm = std::sqrt(static_cast<double>(totals.result_norm_squared));
      const auto l1_norm = static_cast<double>(totals.result_l1);
      // The first product tells the ratio of successive terms only together with the second.
      const bool is_last = order >= 2 && norm * norm * order <= tolerance * operand_norm * (order + 1);
      change.error_l1 += (share * totals.get_dropped_l1() + angle_error * operand_l1 + rounding_error) / order +
                         selected_count + 0x1p-22 * l1_norm;
      if (order >= 2 && (is_last || !bounds.is_closed))
        change.error_l1 += share * bounds.angle_sum * l1_norm / (order + 1);
      if (is_last) break;
      if (order == kMaxTaylorOrder) throw AccountingError("the Taylor series of a layer does not converge");
      operand_norm = norm;
      operand_l1 = l1_norm;
    }
  }
  return change;
}

AbsorbedNorms LayerStepper::apply_absorption(double share, std::span<Value> values) {
  const DenseTotals totals = sum_ranges(context_, values.size(), [&](size_t begin, size_t end) {
    Value* __restrict const term_values = values.data();
    const float* const rates = matrix_.get_absorption_rates().data();
    const uint16_t* const orbit_sizes = terms_.orbit_sizes.data();
    const auto factor = static_cast<float>(share);
    DenseTotals sums;
    for (size_t index = begin; index < end; ++index) {
      // The value is divided by 1 + r + r^2 / 2, which approximates exp(r).
      const float rate = rates[index] * factor;
      const float excess = rate + 0.5F * rate * rate;
      const int64_t value = term_values[index];
      const auto amount =
          static_cast<Value>(round_to_integer(static_cast<double>(term_values[index]) * (excess / (1 + excess))));
      term_values[index] -= amount;
      sums.norm_squared += static_cast<uint64_t>(amount * (2 * value - amount)) * orbit_sizes[index];
      sums.l1_norm += get_magnitude(amount) * orbit_sizes[index];
    }
    return sums;
  });
  return {totals.norm_squared, totals.l1_norm};
}

}  // namespace paulimesh::matrix
