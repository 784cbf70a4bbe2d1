#pragma once

#define PAULIMESH_TARGET avx512
#define PAULIMESH_VECTOR_BYTES 64
#define PAULIMESH_TARGET_FEATURES \
  "avx2,bmi,bmi2,lzcnt,popcnt,avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vbmi2,avx512vpopcntdq"
