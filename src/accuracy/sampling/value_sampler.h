#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <utility>
#include <vector>

#include "accuracy/sampling/sample_series.h"

namespace paulimesh::sampling {

// What a run needs of the sample at one repetition.
struct SampleRequest {
  size_t repetition = 0;
  uint64_t term_count = 0;
  double truncated_size = 0;      // The scale of the run's error bar, in the units of the observable.
  std::vector<double> estimates;  // [state]: the run's value, with its correction if it has one.
};

// Keeps a SampleSeries of each size for all levels of a run. Each worker has its own, and none is saved: the result of
// a call is a function of the program and the request.
class ValueSampler {
 public:
  ValueSampler(std::shared_ptr<const Program> program, MemoryBudget& budget, const std::atomic<bool>* cancelled)
      : program_(std::move(program)), budget_(budget), cancelled_(cancelled) {}

  // Returns an estimate for each state, or nothing if the samples are too noisy. It takes larger samples while those
  // can resolve the error bar, and while their time is comparable to the run's. It takes one size more if the
  // sample differs from the run's estimate, but not significantly.
  std::vector<SampledValue> sample_values(const SampleRequest& request);

 private:
  std::shared_ptr<const Program> program_;
  MemoryBudget& budget_;
  const std::atomic<bool>* cancelled_;
  std::deque<SampleSeries> series_;  // By ascending size.
};

}  // namespace paulimesh::sampling
