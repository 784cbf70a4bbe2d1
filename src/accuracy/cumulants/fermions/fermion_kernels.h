#pragma once

#include <memory>

#include "accuracy/cumulants/fermions/cumulant_tables.h"
#include "accuracy/cumulants/fermions/partition_program.h"
#include "engine/state/engine_options.h"

namespace paulimesh::cumulants::fermions {

// What an evaluator reads. All of it must outlive the evaluator.
struct EvaluationContext {
  const Couplings& period;
  const StateSymmetry& symmetry;
  const ModeHashes& hashes;
  const CumulantTables& tables;
  PartitionProgramCache& programs;
  MemoryBudget& budget;
};

// The code of one instruction set. All sets give the same bits.
struct FermionKernels {
  void (*find_rows)(const ModeHashes& hashes, const BlockIndex& index, BlockBatch& batch);
  std::unique_ptr<StringEvaluator> (*create_evaluator)(const EvaluationContext& context);
};

extern const FermionKernels kBaselineFermionKernels;
extern const FermionKernels kAvx2FermionKernels;
extern const FermionKernels kAvx512FermionKernels;

// The processor must support `instruction_set`.
inline const FermionKernels& get_fermion_kernels(InstructionSet instruction_set) {
  if (instruction_set == InstructionSet::kAvx512) return kAvx512FermionKernels;
  return instruction_set == InstructionSet::kAvx2 ? kAvx2FermionKernels : kBaselineFermionKernels;
}

}  // namespace paulimesh::cumulants::fermions
