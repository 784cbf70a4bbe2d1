#pragma once

// Every header that other files share is included before the target pragma, so that including it again in a
// kernel header has no effect. Thus no shared inline function is emitted with instructions that the processor may lack.
#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <numbers>
#include <numeric>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "engine/kernels/branch_codec.h"
#include "engine/kernels/kernels.h"
#include "engine/kernels/target_pragmas.h"
