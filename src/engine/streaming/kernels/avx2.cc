#include "engine/kernels/avx2_target.h"

// The target's macros must precede its kernels.
#include "engine/streaming/kernels/target_stream_kernels.h"
