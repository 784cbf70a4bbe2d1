#include "engine/kernels/avx2_target.h"

// The target's macros must precede its kernels.
#define PAULIMESH_FERMION_KERNELS kAvx2FermionKernels
#include "accuracy/cumulants/fermions/target_fermion_kernels.h"
