#include "engine/terms/factor_dictionary.h"

namespace paulimesh {

FactorCode FactorDictionary::find_or_add_factor(double factor) {
  size_t position = get_home_position(factor);
  const auto probe_codes = [&] {
    for (;; position = (position + 1) % codes_.size()) {
      const FactorCode code = codes_[position].load(std::memory_order_acquire);
      if (code == kNoFactorCode || factors_[code] == factor) return code;
    }
  };
  if (const FactorCode code = probe_codes(); code != kNoFactorCode || has_overflowed()) return code;

  const std::lock_guard lock(mutex_);
  if (const FactorCode code = probe_codes(); code != kNoFactorCode) return code;
  if (last_code_ == UINT8_MAX) {
    has_overflowed_ = true;
    return kNoFactorCode;
  }
  factors_[++last_code_] = factor;
  codes_[position].store(last_code_, std::memory_order_release);
  return last_code_;
}

}  // namespace paulimesh
