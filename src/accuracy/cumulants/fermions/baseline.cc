#include "engine/kernels/baseline_target.h"

// The target's macros must precede its kernels.
#define PAULIMESH_FERMION_KERNELS kBaselineFermionKernels
#include "accuracy/cumulants/fermions/target_fermion_kernels.h"
