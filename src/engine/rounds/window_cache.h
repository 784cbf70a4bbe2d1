#pragma once

#include <map>
#include <memory>
#include <span>
#include <tuple>
#include <unordered_map>

#include "engine/rounds/window.h"

namespace paulimesh {

// Builds windows on demand, and keeps a bounded number of those that a program uses again.
class WindowCache {
 public:
  WindowCache(const Program& program, const KeyFormat& format, MemoryBudget& budget);

  // Returns the window that starts `position` operations into the step, counted from its end if `is_inverse`. It has no
  // rounds if no round is there. The result is valid until the next call.
  const Window& get_window(const std::vector<Operation>& operations, size_t position, bool is_inverse);

 private:
  const KeyFormat& format_;
  Algebra algebra_;
  std::unordered_map<const void*, size_t> use_counts_;
  std::map<std::tuple<const void*, size_t, bool>, Window> windows_;
  Reservation reservation_;
  Window uncached_window_;
};

}  // namespace paulimesh
