#pragma once

#include <vector>

#include "base/buffer.h"
#include "base/thread_pool.h"
#include "engine/matrix/orbit_hasher.h"
#include "engine/peers/phase_timer.h"
#include "engine/peers/worker_group.h"
#include "engine/state/engine_options.h"

namespace paulimesh::matrix {

// What the parts of the matrix engine share. The referenced objects must outlive those parts.
struct MatrixContext {
  const OrbitHasher& hasher;
  ThreadPool& pool;
  MemoryBudget& budget;
  WorkerGroup& workers;
  InstructionSet instruction_set = detect_instruction_set();
  bool has_uniform_map = false;  // Terms are placed by their fingerprints alone, without labels.
};

// A value for each thread of a pool, in separate cache lines.
template <typename T>
class PerThread {
 public:
  template <typename... Arguments>
  explicit PerThread(const ThreadPool& pool, Arguments&&... arguments) {
    slots_.reserve(pool.get_thread_count());
    while (slots_.size() < pool.get_thread_count()) slots_.push_back({T(arguments...)});
  }

  T& operator[](size_t thread_index) { return slots_[thread_index].value; }
  [[nodiscard]] size_t size() const { return slots_.size(); }
  [[nodiscard]] T compute_sum() const {
    T sum = slots_.front().value;
    for (size_t index = 1; index < slots_.size(); ++index) sum += slots_[index].value;
    return sum;
  }

 private:
  struct alignas(kCacheLineBytes) Slot {
    T value;
  };
  std::vector<Slot> slots_;
};

template <typename Action>
__attribute__((target("avx2,bmi,bmi2,popcnt,avx512f,avx512bw,avx512dq,avx512vl"), flatten)) void run_with_avx512(
    const Action& action) {
  action();
}

template <typename Action>
__attribute__((target("avx2,bmi,bmi2,popcnt"), flatten)) void run_with_avx2(const Action& action) {
  action();
}

// Runs `action`, compiled for `instruction_set` with all that it calls inline.
template <typename Action>
void run_vectorized(InstructionSet instruction_set, const Action& action) {
  if (instruction_set == InstructionSet::kAvx512) return run_with_avx512(action);
  if (instruction_set == InstructionSet::kAvx2) return run_with_avx2(action);
  action();
}

}  // namespace paulimesh::matrix
