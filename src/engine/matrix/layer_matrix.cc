#include "engine/matrix/layer_matrix.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/arithmetic.h"
#include "base/invalid_input.h"
#include "engine/matrix/source_linker.h"
#include "engine/matrix/worker_exchange.h"
#include "engine/state/run_errors.h"

namespace paulimesh::matrix {

class LayerMatrix::Builder {
 public:
  Builder(const MatrixContext& context, const BranchTable& branches, const TermList& terms, LayerMatrix& matrix)
      : context_(context),
        branches_(branches),
        terms_(terms),
        matrix_(matrix),
        layer_count_(branches.get_layers().size()),
        source_totals_(context.budget) {
    for (const BranchTable::Gate& gate : branches.get_gates()) gate_angles_.push_back(quantize_angle(gate.angle));
  }

  void create_source_entries(const TermMap* map) {
    SourceLinks links =
        link_sources(context_, branches_, terms_, map, {matrix_.orbit_sizes_, gate_angles_}, matrix_.blocks_);
    matrix_.source_entries_ = std::move(links.block_entries);
    source_totals_ = std::move(links.branch_totals);
    if (map != nullptr)
      matrix_.ghosts_ = std::make_unique<GhostColumns>(context_, terms_, layer_count_, std::move(links.remote_links));
  }

  // The entries of the leaves are the negated transposes of the sources' entries.
  void transpose_entries() {
    RowBlockList& blocks = matrix_.blocks_;
    const size_t source_block_count = blocks.get_source_block_count();
    const size_t task_count = std::min<size_t>(context_.pool.get_thread_count(), source_block_count);
    blocks.distribute_entries(context_, source_block_count, task_count, [&](size_t task, const auto& add_entry) {
      const size_t end = source_block_count * (task + 1) / task_count;
      for (size_t index = source_block_count * task / task_count; index < end; ++index) {
        const RowBlock& block = blocks[index];
        for (size_t layer = 0; layer < layer_count_; ++layer) {
          for (const Entry& entry : block.get_entries(layer).subspan(block.get_source_entries(layer).size()))
            add_entry(entry.column, 2 * layer, block.first_row + entry.row, entry.weight_index ^ 1U);
        }
      }
    });
  }

  // A term's dropped branches are all its branches, less those of its entries.
  void compute_rates() {
    std::vector<std::vector<AngleSums>> entry_angles(layer_count_);
    for (size_t layer = 0; layer < layer_count_; ++layer) {
      for (const double angle : matrix_.totals_[layer].angles) {
        for (const uint32_t orbit_size : matrix_.orbit_sizes_)
          entry_angles[layer].emplace_back().add_multiple(quantize_angle(angle), orbit_size);
      }
    }
    matrix_.absorption_rates_.assign_zeros(terms_.size());
    matrix_.dropped_angles_.assign_zeros(terms_.size());
    PerThread<BranchFinder> finders(context_.pool, branches_);
    PerThread<std::vector<uint64_t>> maxima(context_.pool, kMaximumCount);
    context_.pool.run_tasks(matrix_.blocks_.size(), [&](size_t block_index, uint32_t thread_index) {
      check_cancellation(context_.pool.get_cancellation_flag());
      const RowBlock& block = matrix_.blocks_[block_index];
      std::vector<AngleSums> kept_angles(block.row_count);
      const auto add_angles = [&](const RowBlock& entries) {
        for (size_t layer = 0; layer < layer_count_; ++layer) {
          for (const Entry& entry : entries.get_entries(layer))
            kept_angles[entry.row].add_multiple(entry_angles[layer][entry.weight_index / 2]);
        }
      };
      add_angles(block);
      if (matrix_.ghosts_) add_angles(matrix_.ghosts_->get_blocks()[block_index]);
      std::array<uint64_t, kMaximumCount> block_maxima{};
      for (uint32_t row = 0; row < block.row_count; ++row) {
        const size_t term = block.first_row + row;
        const bool is_source = term < terms_.source_count;
        const BranchTotals totals =
            is_source ? source_totals_[term]
                      : sum_branches(gate_angles_, finders[thread_index].list_gates(terms_.get_modes(term)));
        AngleSums dropped;
        dropped.add_multiple(totals.effective_angles, terms_.orbit_sizes[term]);
        dropped.add_multiple(kept_angles[row], -1);
        set_rates(term, totals.angles, dropped);
        raise_maxima(block_maxima, std::array<uint64_t, kMaximumCount>{static_cast<uint64_t>(totals.angles.squares),
                                                                       static_cast<uint64_t>(totals.angles.magnitudes),
                                                                       totals.branch_count,
                                                                       !is_source || dropped.squares != 0 ? 1U : 0U});
      }
      raise_maxima(maxima[thread_index], block_maxima);
    });
    std::vector<uint64_t>& words = maxima[0];
    for (size_t thread = 1; thread < maxima.size(); ++thread) raise_maxima(words, maxima[thread]);
    context_.workers.maximize_words(words);
    matrix_.bounds_ = {std::sqrt(words[0] * kAngleUnit), words[1] * kAngleUnit, words[2], words[3] == 0};
  }

  // For an antisymmetric matrix W, the sum of y W y is 0. With pseudorandom y and weights, any lost, repeated or
  // corrupt entry changes it, whatever the values of its terms. The local entries are antisymmetric by themselves, so
  // those of the ghosts can have another y, which takes one byte in a message. It is odd, so only a single wrong column
  // can go unnoticed, once in 256 times. The check of each product covers that column too.
  void verify_entries() {
    const uint64_t seed = mix_bits(context_.workers.get_rank());
    const auto hash_term = [seed](uint64_t term) {
      const uint64_t product = (term + seed) * 0x9e3779b97f4a7c15;
      return static_cast<Value>((product ^ product >> 29) * 0xbf58476d1ce4e5b9 >> 32 | 1);
    };
    const auto hash_ghost = [&](uint64_t term) { return hash_term(term) >> 24; };
    PerThread<uint64_t> sums(context_.pool);
    matrix_.entry_counts_.resize(layer_count_);
    matrix_.source_pair_entry_counts_.resize(layer_count_);
    for (size_t layer = 0; layer < layer_count_; ++layer) {
      std::vector<double> angles(matrix_.totals_[layer].angles.size());
      for (size_t index = 0; index < angles.size(); ++index)
        angles[index] = static_cast<double>(mix_bits(index << 8 | layer) >> 24 | 1);
      const std::vector<int64_t> weights = matrix_.list_weights(angles, 1);
      const auto add_entries = [&](const RowBlockList& blocks, const auto& get_row_operand, const auto& get_operand) {
        context_.pool.run_tasks(blocks.size(), [&](size_t block_index, uint32_t thread_index) {
          const RowBlock& block = blocks[block_index];
          std::array<uint64_t, kMaxBlockRowCount> row_sums;
          std::fill_n(row_sums.begin(), block.row_count, 0);
          for (const Entry& entry : block.get_entries(layer))
            row_sums[entry.row] += weights[entry.weight_index] * static_cast<uint64_t>(get_operand(entry.column));
          uint64_t sum = 0;
          run_vectorized(context_.instruction_set, [&] {
            for (size_t row = 0; row < block.row_count; ++row)
              sum += row_sums[row] * get_row_operand(block.first_row + row);
          });
          sums[thread_index] += sum;
        });
        for (size_t block = 0; block < blocks.size(); ++block)
          matrix_.entry_counts_[layer] += blocks[block].get_entries(layer).size();
        for (size_t block = 0; block < blocks.get_source_block_count(); ++block)
          matrix_.source_pair_entry_counts_[layer] += blocks[block].get_source_entries(layer).size();
      };
      bool has_local_entries = false;
      const auto add_local_entries = [&] {
        if (!std::exchange(has_local_entries, true)) add_entries(matrix_.blocks_, hash_term, hash_term);
        return false;
      };
      if (matrix_.ghosts_) {
        const WorkerGroup::IdleTask idle_task(context_.workers, add_local_entries);
        const std::span<const Value> operands =
            matrix_.ghosts_->exchange_operands({layer}, [&](std::span<const uint32_t> terms, Value* sent_operands) {
              std::ranges::transform(terms, sent_operands, hash_ghost);
            });
        add_entries(
            matrix_.ghosts_->get_blocks(), [&](uint64_t term) { return 2 * hash_ghost(term) + 1; },
            [&](uint32_t column) { return 2 * operands[column] + 1; });
      }
      add_local_entries();
    }
    if (sum_over_workers(context_.workers, sums.compute_sum()) != 0)
      throw AccountingError("the entries of a layer are not antisymmetric");
  }

 private:
  static constexpr size_t kMaximumCount = 4;  // The members of BranchBounds.

  static void raise_maxima(std::span<uint64_t> maxima, std::span<const uint64_t> values) {
    for (size_t index = 0; index < kMaximumCount; ++index) maxima[index] = std::max(maxima[index], values[index]);
  }

  // `dropped` is multiplied by the orbit size.
  void set_rates(size_t term, const AngleSums& total, const AngleSums& dropped) const {
    // The golden-rule rate for a Gaussian memory is sqrt(pi/2) times the dropped squares over the root of all squares.
    // It belongs to kArithmeticVersion.
    constexpr double kAbsorptionFactor = 1.25;
    if (dropped.squares < 0) throw AccountingError("a term has more entries than branches");
    if (dropped.squares == 0) return;
    // The second bound applies only to tiny angles, whose squares are rounded up.
    const double rate = std::min<double>(dropped.squares / std::sqrt(total.squares * kAngleUnit), dropped.magnitudes);
    matrix_.absorption_rates_[term] = kAbsorptionFactor * kAngleUnit * rate / terms_.orbit_sizes[term];
    matrix_.dropped_angles_[term] = dropped.magnitudes * (kAngleUnit * (1 + 0x1p-20));
  }

  const MatrixContext& context_;
  const BranchTable& branches_;
  const TermList& terms_;
  LayerMatrix& matrix_;
  size_t layer_count_;
  std::vector<AngleSums> gate_angles_;
  MappedArray<BranchTotals> source_totals_;
};

LayerMatrix::LayerMatrix(const MatrixContext& context, const BranchTable& branches, const TermList& terms,
                         const TermMap* map)
    : totals_(branches.get_layers()),
      blocks_(context.budget, terms, totals_.size()),
      absorption_rates_(context.budget),
      dropped_angles_(context.budget) {
  for (uint32_t size = context.hasher.get_order(); size > 0; --size) {
    if (context.hasher.get_order() % size == 0) orbit_sizes_.push_back(size);
  }
  const size_t max_class_count = (size_t{1} << (kWeightBitCount - 1)) / orbit_sizes_.size();
  for (const Layer& total : totals_) {
    if (total.angles.size() <= max_class_count) continue;
    throw InvalidInput(fmt::format("truncation.max_terms: a layer has {} distinct angles; the limit is {}",
                                   total.angles.size(), max_class_count));
  }
  Builder builder(context, branches, terms, *this);
  builder.create_source_entries(map);
  builder.transpose_entries();
  builder.compute_rates();
  builder.verify_entries();
}

size_t LayerMatrix::find_layer(const Layer& layer) const {
  return std::ranges::find(totals_, layer.structure, &Layer::structure) - totals_.begin();
}

double LayerMatrix::choose_angle_unit(double share) const {
  // A row's sum is at most its orbit size times the 2-norms of its angles and of the operands.
  int exponent = 0;
  std::frexp(bounds_.angle_norm * share * orbit_sizes_.front() * (4 * kMaxNorm), &exponent);
  return std::ldexp(1.0, std::max(exponent - 63, -1000));
}

std::vector<int64_t> LayerMatrix::list_weights(std::span<const double> class_angles, double angle_unit) const {
  // A larger angle exceeds BranchBounds, so it has no entry.
  constexpr double kMaxAngle = 0x1p48;
  std::vector<int64_t> weights;
  weights.reserve(2 * class_angles.size() * orbit_sizes_.size());
  for (const double class_angle : class_angles) {
    const int64_t angle = std::llround(std::clamp(class_angle / angle_unit, -kMaxAngle, kMaxAngle));
    for (const uint32_t orbit_size : orbit_sizes_)
      weights.insert(weights.end(), {angle * orbit_size, -angle * orbit_size});
  }
  return weights;
}

}  // namespace paulimesh::matrix
