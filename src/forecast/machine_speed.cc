#include "forecast/machine_speed.h"

#include <cstdint>
#include <vector>

#include "engine/support/arithmetic.h"
#include "forecast/pilot.h"

namespace paulimesh {

double measure_machine_speed() {
  constexpr double kMeasuredSeconds = 0.04;
  constexpr double kNominalUpdatesPerSecond = 5e8;
  constexpr size_t kTableSize = 1 << 18;
  std::vector<uint64_t> table(kTableSize);
  const double start_seconds = read_thread_seconds();
  uint64_t update_count = 0;
  double seconds = 0;
  for (; seconds < kMeasuredSeconds; seconds = read_thread_seconds() - start_seconds) {
    for (const uint64_t value : table) {
      const uint64_t hash = mix_bits(value + ++update_count);
      table[hash % kTableSize] ^= mix_bits(hash);
    }
  }
  // The volatile store keeps the compiler from removing the updates.
  [[maybe_unused]] const volatile uint64_t checksum = table.front();
  return static_cast<double>(update_count) / seconds / kNominalUpdatesPerSecond;
}

}  // namespace paulimesh
