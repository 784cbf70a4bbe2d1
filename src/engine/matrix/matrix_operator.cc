#include "engine/matrix/matrix_operator.h"

#include <fmt/format.h>

#include <chrono>
#include <cmath>
#include <numeric>

#include "base/arithmetic.h"
#include "compiler/encoding.h"
#include "engine/matrix/placement/term_map_planner.h"
#include "engine/matrix/term_mover.h"
#include "engine/matrix/worker_exchange.h"
#include "engine/state/run_errors.h"

namespace paulimesh::matrix {
namespace {

// These constants belong to kArithmeticVersion; journal/term-budget.md has the measurements behind them.
// The tolerance of a Taylor series is this multiple of the threshold, within limits in units.
constexpr double kToleranceFactor = 0.5;
constexpr double kMinTolerance = 1;
constexpr double kMaxTolerance = 0x1p-16 * kMaxNorm;
constexpr int kMaxUnitShift = 256;

constexpr size_t kMinTermRangeSize = 4096;

struct RemovalTotals {
  RemovalTotals& operator+=(const RemovalTotals& other) {
    norm_squared += other.norm_squared;
    l1_norm += other.l1_norm;
    return *this;
  }

  uint64_t norm_squared = 0;
  uint64_t l1_norm = 0;
};

// Returns the exponent of the finest unit in which the 2-norm of `terms` is below kMaxNorm.
int choose_unit_exponent(std::span<const CompiledTerm> terms) {
  long double norm_squared = 0;
  for (const CompiledTerm& term : terms) norm_squared += static_cast<long double>(term.coefficient) * term.coefficient;
  int exponent = 0;
  std::frexp(std::sqrt(norm_squared) / kMaxNorm, &exponent);
  return exponent;
}

// A program with a basis change has no symmetry, so each string is its own representative.
TermList change_basis(const MatrixContext& context, const BasisChange& change, const TermList& terms) {
  const Encoding encoding = derive_encoding(*change.to);
  const auto visit_new_keys = [&](const auto& visit_key) {
    context.pool.run_ranges(terms.size(), kMinTermRangeSize, [&](size_t begin, size_t end, uint32_t) {
      PauliString string;
      for (size_t index = begin; index < end; ++index) {
        if (terms.values[index] == 0) continue;
        change.from->multiply_modes(terms.get_modes(index), string);
        visit_key(index, encoding.encode_pauli(BlockString(string)));
      }
    });
  };
  TermList changed(context.budget, terms.size());
  visit_new_keys([&](size_t index, const SignedModeList& key) { changed.key_offsets[index + 1] = key.modes.size(); });
  std::partial_sum(changed.key_offsets.begin(), changed.key_offsets.end(), changed.key_offsets.begin());
  changed.key_modes.assign_zeros(changed.key_offsets[terms.size()]);
  visit_new_keys([&](size_t index, const SignedModeList& key) {
    std::ranges::copy(key.modes, &changed.key_modes[changed.key_offsets[index]]);
    changed.values[index] = key.sign < 0 ? -terms.values[index] : terms.values[index];
    changed.orbit_sizes[index] = 1;
  });
  return changed;
}

}  // namespace

MatrixOperator::MatrixOperator(const Program& program, const MatrixContext& context, SelectionRule rule)
    : program_(program),
      context_(context),
      rule_(std::move(rule)),
      terms_(context.budget),
      import_reservation_(context.budget) {}

void MatrixOperator::load_observable(bool stores_terms) {
  state_ = {};
  state_.unit_exponent = state_.initial_unit_exponent = choose_unit_exponent(program_.observable);
  Reservation reservation(context_.budget);
  constexpr size_t kTemporaryTermBytes = 192;
  if (stores_terms) reservation.set_bytes(program_.observable.size() * kTemporaryTermBytes);
  std::vector<std::pair<ModeList, Value>> rounded_terms;
  for (const CompiledTerm& term : program_.observable) {
    const double exact_value = std::ldexp(term.coefficient, -state_.unit_exponent);
    const auto value = static_cast<Value>(std::lround(exact_value));
    if (stores_terms) rounded_terms.emplace_back(term.modes, value);
    state_.norm_squared += int64_t{value} * value;
    state_.tallies.rule_norm_squared += (exact_value - value) * (exact_value + value);
    state_.tallies.error_l1 += std::abs(exact_value - value);
  }
  terms_ = make_term_list(context_, rounded_terms);
}

void MatrixOperator::import_chunk(std::string chunk) {
  if (const int exponent = parse_term_chunk(chunk).unit_exponent; exponent != state_.unit_exponent) {
    throw AccountingError(
        fmt::format("a checkpoint chunk has the unit 2^{}; expected 2^{}", exponent, state_.unit_exponent));
  }
  const std::scoped_lock lock(import_mutex_);
  import_reservation_.set_bytes(import_reservation_.get_bytes() + chunk.capacity());
  imported_chunks_.push_back(std::move(chunk));
}

void MatrixOperator::record_change(const NormChange& change, double& tally) {
  const int shift = state_.unit_exponent - state_.initial_unit_exponent;
  state_.norm_squared -= change.lost_norm_squared;
  tally += std::ldexp(static_cast<double>(change.lost_norm_squared), 2 * shift);
  state_.tallies.error_l1 += std::ldexp(change.error_l1, shift);
  if (static_cast<double>(state_.norm_squared) > 2 * kMaxNorm * kMaxNorm)
    throw AccountingError(fmt::format("the squared norm has grown to {} units", state_.norm_squared));
}

void MatrixOperator::sum_pending_changes(std::vector<uint64_t>& words) {
  const size_t word_count = words.size();
  for (const auto& change : pending_changes_) {
    if (const auto* norms = std::get_if<AbsorbedNorms>(&change))
      words.insert(words.end(), {norms->norm_squared, norms->l1_norm});
  }
  if (!words.empty()) context_.workers.sum_words(words);
  size_t index = word_count;
  for (const auto& change : std::exchange(pending_changes_, {})) {
    if (const auto* layer_change = std::get_if<NormChange>(&change)) {
      record_change(*layer_change, state_.tallies.rule_norm_squared);
    } else {
      record_change({static_cast<int64_t>(words[index]), static_cast<double>(words[index + 1])},
                    state_.tallies.absorbed_norm_squared);
      index += 2;
    }
  }
  words.resize(word_count);
}

void MatrixOperator::refine_unit() {
  int shift = 0;
  while (state_.norm_squared != 0 && static_cast<double>(state_.norm_squared) < kMaxNorm * kMaxNorm / 8 &&
         state_.initial_unit_exponent - state_.unit_exponent < kMaxUnitShift) {
    state_.norm_squared *= 4;
    --state_.unit_exponent;
    ++shift;
  }
  if (shift == 0) return;
  context_.pool.run_ranges(terms_.size(), kMinTermRangeSize, [&](size_t begin, size_t end, uint32_t) {
    for (size_t index = begin; index < end; ++index) terms_.values[index] *= 1 << shift;
  });
}

void MatrixOperator::release_matrix() {
  has_placed_terms_ = false;
  stepper_.reset();
  matrix_.reset();
}

void MatrixOperator::build_matrix(const BranchTable& branches) {
  const Phase phase("matrix", terms_.size());
  has_placed_terms_ = true;
  matrix_ = std::make_unique<LayerMatrix>(context_, branches, terms_, map_ ? &*map_ : nullptr);
  stepper_.emplace(context_, terms_, *matrix_, get_operand_rounding());
}

// The norm does not cover the terms whose value is 0, nor which terms are sources.
uint64_t MatrixOperator::hash_selection() const {
  PerThread<uint64_t> sums(context_.pool);
  context_.pool.run_ranges(terms_.size(), kMinTermRangeSize, [&](size_t begin, size_t end, uint32_t thread_index) {
    uint64_t sum = 0;
    for (size_t index = begin; index < end; ++index) {
      sum += mix_bits(context_.hasher.hash_string(terms_.get_modes(index)).second + 2 * terms_.orbit_sizes[index] +
                      (index < terms_.source_count ? 1 : 0));
    }
    sums[thread_index] += sum;
  });
  return sum_over_workers(context_.workers, sums.compute_sum());
}

void MatrixOperator::redistribute_terms(TermAttachments* attachments,
                                        const std::function<std::optional<TermMap>()>& choose_map) {
  if (context_.workers.get_size() == 1) return map_.reset();
  const Phase plan_phase("map", terms_.size());
  const auto start_time = std::chrono::steady_clock::now();
  const uint64_t previous_bytes = context_.workers.get_sent_bytes();
  if (std::optional<TermMap> map = choose_map()) {
    const Phase move_phase("moves", terms_.size());
    map_ = std::move(map);
    work_counts_.moved_term_count += move_terms(context_, *map_, terms_, attachments);
  }
  work_counts_.move_bytes += context_.workers.get_sent_bytes() - previous_bytes;
  work_counts_.move_seconds += std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
}

void MatrixOperator::renumber_owners() {
  WorkerGroup& workers = context_.workers;
  // The last word counts the workers without a map.
  std::vector<uint64_t> new_ranks(maximize_over_workers(workers, map_ ? shares_.size() : 0) + 1);
  if (map_) new_ranks[rank_] = workers.get_rank();
  new_ranks.back() = map_ ? 0 : 1;
  workers.sum_words(new_ranks);
  rank_ = workers.get_rank();
  if (new_ranks.back() != 0) return map_.reset();
  // A worker that has left owned no cell.
  std::vector<uint16_t> owners = map_->get_cell_owners();
  for (uint16_t& owner : owners) owner = new_ranks[owner];
  const SearchRecord record = map_->get_search_record();
  map_ = TermMap(map_->get_mode_labels(), map_->get_label_ranges(), std::move(owners));
  map_->set_search_record(record);
}

void MatrixOperator::join_workers(std::span<const double> shares, const Window* window, TermAttachments* attachments) {
  release_matrix();
  renumber_owners();
  shares_.assign(shares.begin(), shares.end());
  shares_.resize(context_.workers.get_size(), 1);
  if (terms_.size() == 0) {
    std::vector<std::string_view> sections;
    sections.reserve(imported_chunks_.size());
    for (const std::string& chunk : imported_chunks_) sections.push_back(parse_term_chunk(chunk).records);
    merge_term_records(context_, sections, {}, terms_, attachments);
    imported_chunks_.clear();
    import_reservation_.set_bytes(0);
  }
  redistribute_terms(attachments, [&]() -> std::optional<TermMap> {
    if (window == nullptr) return TermMap(context_.hasher.get_orbits().get_mode_count(), shares_);
    return plan_term_map(context_, context_.workers, BranchTable(context_, window->totals), terms_, {},
                         map_ ? &*map_ : nullptr, shares_, kMinLabeledTermCount, rule_.max_term_count);
  });
  if (window != nullptr && hash_selection() != state_.selection_hash)
    throw AccountingError("the restored or moved terms are not those of the last selection");
}

bool MatrixOperator::defer_shares(std::span<const double> shares) {
  constexpr double kMinShareRatio = 0.6;
  const uint32_t worker_count = context_.workers.get_size();
  const bool can_defer =
      has_matrix() && map_ && shares.size() == worker_count && shares_.size() == worker_count &&
      rank_ == context_.workers.get_rank() &&
      shares[rank_] > kMinShareRatio * get_share() * std::accumulate(shares.begin(), shares.end(), 0.0) &&
      context_.budget.get_free_bytes() / 2 > context_.budget.get_peak_bytes();
  if (maximize_over_workers(context_.workers, can_defer ? 0 : 1) != 0) return false;
  shares_.assign(shares.begin(), shares.end());
  return true;
}

void MatrixOperator::begin_window(const Window& window, SelectionObserver* observer) {
  const Phase phase("ranking", terms_.size());
  std::vector<uint64_t> no_words;
  sum_pending_changes(no_words);
  release_matrix();
  if (window.basis_change != nullptr) {
    terms_ = change_basis(context_, *window.basis_change, terms_);
    redistribute_terms(nullptr, [&] { return TermMap(context_.hasher.get_orbits().get_mode_count(), shares_); });
  }
  refine_unit();
  const BranchTable branches(context_, window.totals);
  const TermDistribution distribution{map_ ? &*map_ : nullptr, get_share()};
  PerThread<RemovalTotals> thread_removals(context_.pool);
  Selection selection = select_terms(
      context_, branches, rule_, distribution, std::move(terms_), [&](const RemovedTerm& term, uint32_t thread_index) {
        const uint64_t magnitude = std::abs(term.value);
        thread_removals[thread_index] += {magnitude * magnitude * term.orbit_size, magnitude * term.orbit_size};
        if (observer != nullptr) observer->record_removal(term, thread_index);
      });
  if (observer != nullptr) observer->reorder_terms(selection.origins);
  terms_ = std::move(selection.terms);
  state_.threshold = selection.threshold == 0 ? 0 : invert_logarithm(selection.threshold - kUnitPriority);
  has_placed_terms_ = true;
  const RemovalTotals removal = sum_over_workers(context_.workers, thread_removals.compute_sum());
  record_change({static_cast<int64_t>(removal.norm_squared), static_cast<double>(removal.l1_norm)},
                state_.tallies.removed_norm_squared);
  state_.selection_hash = hash_selection();
  redistribute_terms(observer, [&] {
    return plan_term_map(context_, context_.workers, branches, terms_, selection.origins, &*map_, shares_,
                         kMinLabeledTermCount, rule_.max_term_count);
  });
  selection.origins.assign_zeros(0);
  build_matrix(branches);
}

void MatrixOperator::resume_window(const Window& window) { build_matrix(BranchTable(context_, window.totals)); }

double MatrixOperator::get_share() const {
  return map_ ? shares_[rank_] / std::accumulate(shares_.begin(), shares_.end(), 0.0) : 1;
}

OperandRounding MatrixOperator::get_operand_rounding() const {
  if (rule_.max_term_count < rule_.min_rounding_term_count || state_.threshold < 2) return OperandRounding();
  return OperandRounding(std::ilogb(std::min(state_.threshold, kMaxNorm / 1024)) - 1);
}

void MatrixOperator::apply_layer(const Layer& layer) {
  const Phase phase("products");
  const double tolerance = std::clamp(kToleranceFactor * state_.threshold, kMinTolerance, kMaxTolerance);
  pending_changes_.emplace_back(stepper_->apply_layer(layer, tolerance, terms_.values, work_counts_.product_rate));
  const size_t layer_index = matrix_->find_layer(layer);
  Phase::add_work(matrix_->get_entry_count(layer_index));
  work_counts_.applied_entry_count += matrix_->get_entry_count(layer_index);
  if (const GhostColumns* ghosts = matrix_->get_ghosts())
    work_counts_.applied_ghost_count += ghosts->get_entry_count(layer_index);
}

void MatrixOperator::apply_absorption(double share) {
  const Phase phase("absorption", terms_.size());
  pending_changes_.emplace_back(stepper_->apply_absorption(share, terms_.values));
}

TermTotals MatrixOperator::verify_terms(std::vector<uint64_t>* stored_counts) {
  const Phase phase("totals", terms_.size());
  const TermTotals local_totals = compute_totals(context_, terms_);
  std::vector<uint64_t> words(context_.workers.get_size());
  words[context_.workers.get_rank()] = local_totals.stored_term_count;
  words.insert(words.end(), {local_totals.norm_squared, local_totals.term_count});
  sum_pending_changes(words);
  const TermTotals totals{words[words.size() - 2], words.back(),
                          std::accumulate(words.begin(), words.end() - 2, uint64_t{0})};
  if (totals.norm_squared != state_.norm_squared) {
    throw AccountingError(fmt::format("the squared norm of the terms is {} units; expected {}", totals.norm_squared,
                                      state_.norm_squared));
  }
  if (stored_counts != nullptr) stored_counts->assign(words.begin(), words.end() - 2);
  return totals;
}

}  // namespace paulimesh::matrix
