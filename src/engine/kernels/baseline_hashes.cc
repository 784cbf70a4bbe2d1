#include "engine/kernels/baseline_target.h"

// The target's macros must precede its kernels.
#include "engine/kernels/target_hash_kernels.h"
