#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <mutex>
#include <optional>

#include "engine/terms/slot_factors.h"

namespace paulimesh {

// Assigns one-byte codes to the distinct factors of a scaling pass. A Trotter step has few distinct angles, so its
// terms share about a hundred products of cosines. Threads may use a dictionary concurrently.
class FactorDictionary {
 public:
  // Returns kNoFactorCode if `factor` is new and all codes are in use. `factor` is not zero.
  [[nodiscard]] FactorCode encode_factor(double factor) {
    const FactorCode code = codes_[get_home_position(factor)].load(std::memory_order_acquire);
    return factors_[code] == factor ? code : find_or_add_factor(factor);
  }
  // Returns 0 for kNoFactorCode.
  [[nodiscard]] double get_factor(FactorCode code) const { return factors_[code]; }
  // Whether encode_factor has returned kNoFactorCode.
  [[nodiscard]] bool has_overflowed() const { return has_overflowed_.load(std::memory_order_relaxed); }

 private:
  static constexpr int kPositionBits = 12;

  static size_t get_home_position(double factor) {
    return std::bit_cast<uint64_t>(factor) * 0x9e3779b97f4a7c15 >> (64 - kPositionBits);
  }
  FactorCode find_or_add_factor(double factor);

  std::array<double, UINT8_MAX + 1> factors_{};
  std::array<std::atomic<FactorCode>, size_t{1} << kPositionBits> codes_{};  // A hash table with linear probing.
  std::atomic<bool> has_overflowed_ = false;
  std::mutex mutex_;  // Guards last_code_ and insertions.
  FactorCode last_code_ = kNoFactorCode;
};

// What the factor codes of one scaling pass stand for.
struct FactorDictionaries {
  std::array<FactorDictionary, kSizeClassCount> by_size_class;
  // If present, it replaces the dictionaries, and a code tells only that the slot's factor is valid.
  std::optional<SlotFactors> slot_factors;
};

}  // namespace paulimesh
