#include "engine/kernels/avx512_target.h"

// The target's macros must precede its kernels.
#include "engine/kernels/target_hash_kernels.h"
