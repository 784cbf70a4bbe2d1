#pragma once

namespace paulimesh {

// Returns the speedup of one run on `thread_count` threads of one worker.
inline double predict_thread_speedup(double thread_count, double stored_term_count) {
  // With this many terms for each thread, barriers take as long as the work between them.
  constexpr double kBarrierTermCount = 20'000;
  return thread_count / (1 + (thread_count - 1) * kBarrierTermCount / (stored_term_count + kBarrierTermCount));
}

}  // namespace paulimesh
