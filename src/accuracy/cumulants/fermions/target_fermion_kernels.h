#pragma once

// Defines PAULIMESH_FERMION_KERNELS with the instructions PAULIMESH_TARGET_FEATURES.
#include "accuracy/cumulants/fermions/fermion_kernels.h"
#include "base/flat_map.h"
#include "engine/kernels/shared_headers.h"

PAULIMESH_BEGIN_TARGET(PAULIMESH_TARGET_FEATURES)

#include "accuracy/cumulants/fermions/moment_kernel.h"

PAULIMESH_END_TARGET()

namespace paulimesh::cumulants::fermions {

// NOLINTNEXTLINE(misc-definitions-in-headers): each target's source file includes this header once.
const FermionKernels PAULIMESH_FERMION_KERNELS{
    &PAULIMESH_TARGET::find_batch_rows, [](const EvaluationContext& context) -> std::unique_ptr<StringEvaluator> {
      if (context.hashes.get_width() == kMaxTableGroupOrder)
        return std::make_unique<PAULIMESH_TARGET::MomentEvaluator<kMaxTableGroupOrder>>(context);
      return std::make_unique<PAULIMESH_TARGET::MomentEvaluator<kMaxTableGroupOrder / 2>>(context);
    }};

}  // namespace paulimesh::cumulants::fermions
