#pragma once

#define PAULIMESH_TARGET baseline
#define PAULIMESH_VECTOR_BYTES 16
#define PAULIMESH_TARGET_FEATURES "sse2"
