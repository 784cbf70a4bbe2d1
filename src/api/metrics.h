#pragma once

#include <string>

#include <prometheus/counter.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include "coordinator/runtime/leader.h"

namespace paulimesh {

// The metrics listed in docs/api.md. Thread-safe.
class Metrics {
 public:
  Metrics();
  void record_request(const std::string& route, int status, double seconds);
  void record_event(const std::string& name);
  // Returns Prometheus's text format. `leader` is null on a follower.
  std::string format_metrics(Leader* leader);

 private:
  prometheus::Registry registry_;
  prometheus::Family<prometheus::Counter>& request_counts_;
  prometheus::Family<prometheus::Histogram>& request_seconds_;
  prometheus::Family<prometheus::Counter>& event_counts_;
};

}  // namespace paulimesh
