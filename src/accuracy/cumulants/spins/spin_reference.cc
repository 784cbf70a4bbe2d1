#include "accuracy/cumulants/spins/spin_reference.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "accuracy/cumulants/spins/cumulant_evolution.h"
#include "accuracy/cumulants/spins/pair_selection.h"
#include "accuracy/cumulants/spins/state_images.h"
#include "engine/state/engine_options.h"

namespace paulimesh::cumulants {
namespace spins {
namespace {

// These constants belong to kArithmeticVersion; journal/spin-reference.md has their measurements.
// The correction samples each period once, which gains nothing beyond this rotation.
constexpr double kMaxPeriodRotation = 0.45;
// See measure_correlation. It admits singlets, and the values fade to 0 as the correlation grows by as much.
constexpr double kMaxCorrelation = 1.05;
// Smaller cumulants are stored as 0, so that products stay normal numbers.
constexpr float kMinStoredCumulant = 1e-6F;

// Lanes with arithmetic operators.
struct alignas(64) LaneVector {
  float values __attribute__((vector_size(sizeof(Lanes))));

  void operator+=(const LaneVector& other) { values += other.values; }
  LaneVector operator+(const LaneVector& other) const { return {values + other.values}; }
  LaneVector operator*(const LaneVector& other) const { return {values * other.values}; }
  LaneVector operator+(float number) const { return {values + number}; }
  LaneVector operator*(float number) const { return {values * number}; }
};

class SpinReference final : public ReferenceState {
 public:
  SpinReference(const Program& program, const matrix::Period& period, size_t state_index, ThreadPool& pool,
                MemoryBudget& budget);

  [[nodiscard]] const std::vector<uint32_t>& get_lags() const override { return lags_; }
  [[nodiscard]] std::vector<double> list_lane_weights() const override {
    const auto weights = std::bit_cast<Lanes>(lane_weights_);
    return {weights.values.begin(), weights.values.begin() + std::ssize(lags_)};
  }
  [[nodiscard]] std::unique_ptr<StringEvaluator> create_evaluator() const override;

 private:
  friend class SpinStringEvaluator;

  // Spreads the lanes over `stride_count` strides. Returns that count, or the last stride whose weight is not negative.
  uint32_t record_lanes(CumulantEvolution& evolution, const std::vector<float>& initial_cumulants,
                        uint32_t stride_count);

  LaneVector lane_weights_{};  // Multiply all values.
  SpinGates gates_;
  std::optional<CumulantLayout> layout_;  // Set if there are lags.
  Reservation reservation_;
  std::vector<ImageClass> image_classes_;
  std::vector<LaneVector> table_;
  std::vector<uint32_t> lags_;
};

class SpinStringEvaluator final : public StringEvaluator {
 public:
  explicit SpinStringEvaluator(const SpinReference& reference)
      : moments_(reference.layout_.value()), reference_(reference) {
    moments_.set_table(reference.table_.data());
  }

  Lanes evaluate_string(std::span<const Mode> modes) override { return evaluate_modes(modes, false); }
  Lanes evaluate_branches(std::span<const Mode> modes) override { return evaluate_modes(modes, true); }

 private:
  Lanes evaluate_modes(std::span<const Mode> modes, bool evaluates_branches) {
    const float sign = convert_to_factors(modes, factors_);
    images_.resize(factors_.size());
    LaneVector sum{};
    for (const ImageClass& image_class : reference_.image_classes_) {
      float scale = sign * image_class.weight;
      for (size_t index = 0; index < factors_.size(); ++index) {
        images_[index] = image_class.images[factors_[index]];
        scale *= image_class.signs[factors_[index]];
      }
      switch (instruction_set_) {
#ifdef __x86_64__
        case InstructionSet::kAvx512:
          add_image_avx512(evaluates_branches, scale, sum);
          break;
        case InstructionSet::kAvx2:
          add_image_avx2(evaluates_branches, scale, sum);
          break;
#endif
        default:
          add_image(evaluates_branches, scale, sum);
      }
    }
    return std::bit_cast<Lanes>(sum * reference_.lane_weights_);
  }

  void add_image(bool evaluates_branches, float scale, LaneVector& sum) {
    if (evaluates_branches) {
      moments_.add_branches(reference_.gates_, images_, scale, sum);
    } else {
      moments_.add_string(images_, scale, sum);
    }
  }
#ifdef __x86_64__
  __attribute__((target("avx2"), flatten)) void add_image_avx2(bool evaluates_branches, float scale, LaneVector& sum) {
    add_image(evaluates_branches, scale, sum);
  }
  __attribute__((target("avx512f"), flatten)) void add_image_avx512(bool evaluates_branches, float scale,
                                                                    LaneVector& sum) {
    add_image(evaluates_branches, scale, sum);
  }
#endif

  MomentEvaluator<LaneVector> moments_;
  const SpinReference& reference_;
  InstructionSet instruction_set_ = detect_instruction_set();
  FactorList factors_;
  FactorList images_;
};

// Returns the largest sum of the squares of one factor's cumulants with others. Above 1, a factor has several strong
// partners, and sums over pairings exceed the true moments. Returns infinity if the evolution has diverged.
double measure_correlation(const CumulantLayout& layout, const std::vector<float>& cumulants) {
  if (!std::ranges::all_of(cumulants, [](float cumulant) { return std::abs(cumulant) < 2; })) return HUGE_VAL;
  std::vector<double> squares(layout.get_factor_count());
  for (size_t row = layout.get_first_pair_row(); row < cumulants.size(); ++row) {
    for (const Factor factor : layout.get_pair_factors(row)) squares[factor] += cumulants[row] * cumulants[row];
  }
  return std::ranges::max(squares);
}

SpinReference::SpinReference(const Program& program, const matrix::Period& period, size_t state_index, ThreadPool& pool,
                             MemoryBudget& budget)
    : gates_(program.initial_basis->get_qubit_count(), period.layers, budget), reservation_(budget) {
  const EvolutionSchedule schedule(period, gates_, budget);
  const std::optional<std::vector<QubitPair>> pairs = select_pairs(program, gates_, schedule, budget);
  if (!pairs) return;
  const CumulantLayout& layout = layout_.emplace(gates_.get_qubit_count(), *pairs, budget);
  reservation_.set_bytes(layout.get_row_count() * sizeof(LaneVector) + uint64_t{program.symmetry.get_order()} *
                                                                           layout.get_factor_count() *
                                                                           (sizeof(Factor) + sizeof(float)));
  table_.resize(layout.get_row_count());
  const std::vector<float> initial_cumulants = compute_initial_cumulants(program, state_index, layout);
  if (measure_correlation(layout, initial_cumulants) > kMaxCorrelation) return;
  image_classes_ = list_image_classes(program.symmetry, layout, initial_cumulants);

  CumulantEvolution evolution(schedule, layout, pool, budget);
  const uint32_t max_stride_count = schedule.get_max_stride_count();
  const uint32_t stride_count = record_lanes(evolution, initial_cumulants, max_stride_count);
  if (stride_count < max_stride_count) record_lanes(evolution, initial_cumulants, stride_count);
}

uint32_t SpinReference::record_lanes(CumulantEvolution& evolution, const std::vector<float>& initial_cumulants,
                                     uint32_t stride_count) {
  const CumulantLayout& layout = layout_.value();
  evolution.reset_cumulants(initial_cumulants);
  std::ranges::fill(table_, LaneVector{});
  lags_.clear();
  const double initial_correlation = measure_correlation(layout, initial_cumulants);
  double growth = 0;  // The largest so far, relative to kMaxCorrelation.
  for (uint32_t stride = 0;; ++stride) {
    const std::vector<float>& cumulants = evolution.get_cumulants();
    // Values change fastest at short lags, so the lanes are closer there.
    const double lane_share = static_cast<double>(lags_.size()) / (kLaneCount - 1);
    if (stride >= std::floor(stride_count * lane_share * std::sqrt(lane_share))) {
      // Integration errors can exceed the true range, and a product of many such means would grow exponentially.
      for (size_t row = 0; row < cumulants.size(); ++row)
        table_[row].values[lags_.size()] =
            std::abs(cumulants[row]) < kMinStoredCumulant ? 0 : std::clamp(cumulants[row], -1.0F, 1.0F);
      lane_weights_.values[lags_.size()] = static_cast<float>(1 - growth * growth);
      lags_.push_back(stride * evolution.get_stride());
    }
    if (stride == stride_count) return stride;
    evolution.advance_stride();
    growth = std::max(growth,
                      (measure_correlation(layout, evolution.get_cumulants()) - initial_correlation) / kMaxCorrelation);
    if (growth > 1) return stride;
  }
}

std::unique_ptr<StringEvaluator> SpinReference::create_evaluator() const {
  return std::make_unique<SpinStringEvaluator>(*this);
}

}  // namespace
}  // namespace spins

std::unique_ptr<ReferenceState> create_spin_reference(const Program& program, const matrix::LayerSchedule& schedule,
                                                      size_t state_index, ThreadPool& pool, MemoryBudget& budget) {
  const std::optional<matrix::Period>& period = schedule.get_period();
  if (program.initial_basis->algebra != Algebra::kPauli || !period || period->rotation > spins::kMaxPeriodRotation)
    return nullptr;
  auto reference = std::make_unique<spins::SpinReference>(program, *period, state_index, pool, budget);
  if (reference->get_lags().size() < 2) return nullptr;
  return reference;
}

}  // namespace paulimesh::cumulants
