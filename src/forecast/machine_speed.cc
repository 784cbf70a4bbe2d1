#include "forecast/machine_speed.h"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <vector>

#include "base/arithmetic.h"
#include "forecast/pilot.h"

namespace paulimesh {

double measure_machine_speed() {
  constexpr size_t kSampleCount = 200;
  constexpr uint64_t kUpdatesPerSample = 100'000;
  constexpr double kNominalUpdatesPerSecond = 4e8;
  // The table fits a core's own cache, whose speed varies least from one moment to the next.
  constexpr size_t kTableSize = 1 << 14;
  std::vector<uint64_t> table(kTableSize);
  std::vector<double> sample_seconds(kSampleCount);
  for (double& seconds : sample_seconds) {
    const double start_seconds = read_wall_seconds();
    for (uint64_t index = 0; index < kUpdatesPerSample; ++index) {
      const uint64_t hash = mix_bits(table[index % kTableSize] + index);
      table[hash % kTableSize] ^= mix_bits(hash);
    }
    seconds = read_wall_seconds() - start_seconds;
  }
  // The volatile store keeps the compiler from removing the updates.
  [[maybe_unused]] const volatile uint64_t checksum = table.front();
  // The median omits the samples in which the thread was descheduled.
  std::ranges::nth_element(sample_seconds, sample_seconds.begin() + kSampleCount / 2);
  // Loaded machines differ less than these measurements.
  return std::sqrt(kUpdatesPerSample / sample_seconds[kSampleCount / 2] / kNominalUpdatesPerSecond);
}

}  // namespace paulimesh
