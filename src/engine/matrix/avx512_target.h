#pragma once

#include <immintrin.h>

// Marks a function with intrinsics, which may be called only for InstructionSet::kAvx512.
#define PAULIMESH_AVX512_TARGET __attribute__((target("avx2,bmi,bmi2,popcnt,avx512f,avx512bw,avx512dq,avx512vl")))
