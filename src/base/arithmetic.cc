#include "base/arithmetic.h"

#include <cmath>
#include <numbers>

namespace paulimesh {

GateConstants compute_gate_constants(double angle) {
  // The 64-bit significand of long double keeps the rounding errors of the series below the last bit of the results.
  const long double square = static_cast<long double>(angle) * angle;
  long double sine = 1;
  long double versine = 1;  // 1 - cosine
  for (int order = 20; order >= 2; order -= 2) {
    sine = 1 - sine * square / (order * (order + 1));
    versine = 1 - versine * square / ((order + 1) * (order + 2));
  }
  sine *= angle;
  versine *= square / 2;

  // -ln(cosine) = 2 atanh(ratio), and ratio is at most 0.172.
  const long double ratio = versine / (2 - versine);
  long double series = 0;
  for (int order = 25; order >= 1; order -= 2) series = 1.0L / order + series * ratio * ratio;
  const long double attenuation = 2 * ratio * series * std::numbers::log2e_v<long double> * kAttenuationUnit;
  return {static_cast<double>(sine), static_cast<double>(1 - versine),
          static_cast<Attenuation>(std::llround(attenuation))};
}

}  // namespace paulimesh
