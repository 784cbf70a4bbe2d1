#pragma once

#include <cstdint>

// ThreadSanitizer makes these tests about 25 times slower, and a race needs no large operator. So the longest tests
// lower their term counts and their thresholds together in that build. Tests of memory limits keep their sizes.
namespace paulimesh {

#ifdef __SANITIZE_THREAD__
inline constexpr uint32_t kOperatorScaleDivisor = 3;
#else
inline constexpr uint32_t kOperatorScaleDivisor = 1;
#endif

constexpr double scale_cutoff(double cutoff) { return cutoff * kOperatorScaleDivisor; }

// The term count falls at most with the square of the cutoff's factor.
constexpr uint64_t scale_term_count(uint64_t term_count) {
  return term_count / kOperatorScaleDivisor / kOperatorScaleDivisor;
}

}  // namespace paulimesh
