#pragma once

#define PAULIMESH_TARGET avx2
#define PAULIMESH_VECTOR_BYTES 32
#define PAULIMESH_TARGET_FEATURES "avx2,bmi,bmi2,lzcnt,popcnt"
