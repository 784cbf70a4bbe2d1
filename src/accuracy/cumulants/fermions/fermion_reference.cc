#include "accuracy/cumulants/fermions/fermion_reference.h"

#include <algorithm>

#include "accuracy/cumulants/fermions/cumulant_evolution.h"
#include "accuracy/cumulants/fermions/fermion_kernels.h"
#include "base/charged_allocation.h"

namespace paulimesh::cumulants {
namespace fermions {
namespace {

// Each evaluation costs one moment for each coset.
constexpr size_t kMaxCosetCount = 64;

class FermionReference final : public ReferenceState {
 public:
  FermionReference(std::shared_ptr<const FermionModel> model, const StateSymmetry& symmetry,
                   InstructionSet instruction_set, ThreadPool& pool, MemoryBudget& budget)
      : model_(std::move(model)),
        instruction_set_(instruction_set),
        hashes_(symmetry.table_group, budget),
        tables_(build_tables(symmetry, pool, budget)),
        programs_(symmetry.class_charges, budget),
        context_{model_->period, symmetry, hashes_, tables_, programs_, budget} {}

  [[nodiscard]] const std::vector<uint32_t>& get_lags() const override { return model_->lags; }
  [[nodiscard]] std::unique_ptr<StringEvaluator> create_evaluator() const override {
    return get_fermion_kernels(instruction_set_).create_evaluator(context_);
  }

 private:
  CumulantTables build_tables(const StateSymmetry& symmetry, ThreadPool& pool, MemoryBudget& budget) const {
    BlockSet blocks(symmetry.table_group, hashes_, instruction_set_, budget);
    Buffer<Lanes> history = evolve_cumulants(*model_, blocks, pool, budget);
    return {blocks, std::move(history), model_->period, pool, budget};
  }

  std::shared_ptr<const FermionModel> model_;
  InstructionSet instruction_set_;
  ModeHashes hashes_;
  CumulantTables tables_;
  PartitionProgramCache programs_;
  EvaluationContext context_;
};

bool has_supported_strings(const Program& program, const matrix::Period& period) {
  const auto is_supported = [](const auto& gate) { return gate.generator.size() == 2 || gate.generator.size() == 4; };
  return program.initial_basis->algebra == Algebra::kMajorana &&
         std::ranges::all_of(program.observable, [](const CompiledTerm& term) { return term.modes.size() % 2 == 0; }) &&
         std::ranges::all_of(period.layers, [&](const matrix::Layer& layer) {
           return std::ranges::all_of(layer.structure->gates, is_supported);
         });
}

}  // namespace
}  // namespace fermions

std::unique_ptr<ReferenceState> create_fermion_reference(const Program& program, const matrix::LayerSchedule& schedule,
                                                         size_t state_index, ThreadPool& pool, MemoryBudget& budget,
                                                         InstructionSet instruction_set) {
  const std::optional<matrix::Period>& period = schedule.get_period();
  if (!period || !fermions::has_supported_strings(program, *period)) return nullptr;
  const auto model =
      make_charged_object<fermions::FermionModel>(budget, pool.get_cancellation_flag(), program, *period, state_index);
  if (!model->symmetry || model->symmetry->coset_representatives.size() > fermions::kMaxCosetCount) return nullptr;
  return std::make_unique<fermions::FermionReference>(model, *model->symmetry, instruction_set, pool, budget);
}

}  // namespace paulimesh::cumulants
