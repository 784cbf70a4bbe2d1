#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "base/cancellation.h"
#include "base/heap_meter.h"

namespace paulimesh {

// run_with_heap_meter for the work within a step. The allocations of `action` also check `cancelled`, which may be
// null. It throws LimitExceeded instead of HeapLimitExceeded: the terms share the budget, so more workers may help.
inline void charge_allocations(Reservation& reservation, const std::atomic<bool>* cancelled,
                               const std::function<void()>& action) {
  try {
    run_with_heap_meter(reservation, action, [cancelled] { check_cancellation(cancelled); });
  } catch (const HeapLimitExceeded& error) {
    throw LimitExceeded(error.what(), error.required, error.limit);
  }
}

// Constructs an object under charge_allocations. Its memory stays charged to `budget` until it is destroyed.
template <typename T, typename... Arguments>
std::shared_ptr<const T> make_charged_object(MemoryBudget& budget, const std::atomic<bool>* cancelled,
                                             const Arguments&... arguments) {
  const auto owner = std::make_shared<std::pair<Reservation, std::optional<T>>>(Reservation(budget), std::nullopt);
  charge_allocations(owner->first, cancelled, [&] { owner->second.emplace(arguments...); });
  return {owner, &*owner->second};
}

}  // namespace paulimesh
