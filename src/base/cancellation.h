#pragma once

#include <atomic>
#include <stdexcept>

namespace paulimesh {

// The attempt cannot go on: a peer was lost, a message was invalid, or the run was cancelled.
class Interrupted : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Throws Interrupted if `cancelled` is neither null nor false.
inline void check_cancellation(const std::atomic<bool>* cancelled) {
  if (cancelled != nullptr && cancelled->load(std::memory_order_relaxed)) [[unlikely]]
    throw Interrupted("the run was cancelled");
}

}  // namespace paulimesh
