#include "api/metrics.h"

#include <prometheus/gauge.h>
#include <prometheus/text_serializer.h>

#include "coordinator/state/job_status.h"

namespace paulimesh {
namespace {

prometheus::Family<prometheus::Gauge>& add_gauge(prometheus::Registry& registry, const std::string& name,
                                                 const std::string& help) {
  return prometheus::BuildGauge().Name("paulimesh_" + name).Help(help).Register(registry);
}

void add_cluster_gauges(prometheus::Registry& registry, Leader& leader) {
  nlohmann::json status;
  {
    const auto state = leader.get_shared_state().lock_as_leader();
    status = build_cluster_status(*state);
    add_gauge(registry, "stored_jobs", "Jobs in any state.").Add({}).Set(static_cast<double>(state->jobs.size()));
    add_gauge(registry, "etcd_blob_bytes", "Compressed job files and results in etcd.")
        .Add({})
        .Set(static_cast<double>(state->inline_blob_bytes));
  }
  if (const nlohmann::json& job_count = status.at("under_replicated_job_count"); !job_count.is_null()) {
    add_gauge(registry, "under_replicated_jobs", "Jobs with a file that has too few copies.").Add({}).Set(job_count);
  }
  auto& jobs = add_gauge(registry, "jobs", "Active jobs.");
  for (const auto& [state, count] : status.at("job_counts").items()) jobs.Add({{"state", state}}).Set(count);
  auto& workers = add_gauge(registry, "workers", "Known workers.");
  for (const char* state : {"up", "draining", "drained", "isolated", "stopping", "down"})
    workers.Add({{"state", state}});
  for (const nlohmann::json& worker : status.at("workers")) workers.Add({{"state", worker.at("state")}}).Increment();
  for (const std::string field :
       {"thread_count", "used_thread_count", "memory_bytes", "memory_used_bytes", "disk_free_bytes"}) {
    auto& family = add_gauge(registry, "worker_" + field, "The field " + field + " of GET /v1/cluster.");
    for (const nlohmann::json& worker : status.at("workers"))
      family.Add({{"worker", worker.at("name")}}).Set(worker.at(field));
  }
}

}  // namespace

Metrics::Metrics()
    : request_counts_(
          prometheus::BuildCounter().Name("paulimesh_requests_total").Help("HTTP requests.").Register(registry_)),
      request_seconds_(prometheus::BuildHistogram()
                           .Name("paulimesh_request_seconds")
                           .Help("Time to answer a request, a requested wait included.")
                           .Register(registry_)),
      event_counts_(prometheus::BuildCounter()
                        .Name("paulimesh_events_total")
                        .Help("The leader's logged events, such as recovery_started.")
                        .Register(registry_)) {}

void Metrics::record_request(const std::string& route, int status, double seconds) {
  static const prometheus::Histogram::BucketBoundaries boundaries = {0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 1, 3, 10};
  request_counts_.Add({{"route", route}, {"status", std::to_string(status)}}).Increment();
  request_seconds_.Add({{"route", route}}, boundaries).Observe(seconds);
}

void Metrics::record_event(const std::string& name) { event_counts_.Add({{"event", name}}).Increment(); }

std::string Metrics::format_metrics(Leader* leader) {
  prometheus::Registry gauges;
  add_gauge(gauges, "is_leader", "1 on the leader.").Add({}).Set(leader != nullptr ? 1 : 0);
  if (leader != nullptr) add_cluster_gauges(gauges, *leader);
  const prometheus::TextSerializer serializer;
  return serializer.Serialize(registry_.Collect()) + serializer.Serialize(gauges.Collect());
}

}  // namespace paulimesh
