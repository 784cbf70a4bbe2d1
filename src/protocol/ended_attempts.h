#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "protocol/control_messages.h"

namespace paulimesh {

// A worker's final reports. The leader drops an attempt as soon as it has the report, and stores the outcome later, so
// the worker keeps the report for the next leader until that outcome is durable.
//
// Their JSON text is limited to 1/64 of the worker's memory, from 2 to 8 MiB, which also bounds a registration. Above
// half of the limit, the worker requests a save. Above the limit, it drops the reports of the shortest runs.
class EndedAttempts {
 public:
  EndedAttempts() : EndedAttempts(UINT64_MAX) {}
  explicit EndedAttempts(uint64_t worker_memory_bytes);

  // Keeps those of `reports` that end an attempt of `orders` without a fault.
  void add_reports(const std::vector<AttemptOrder>& orders, const std::vector<AttemptReport>& reports);
  // Adds Heartbeat::unsaved_job_ids, and to a registration the attempts that its orders no longer list. With
  // `lists_runs`, it also adds Heartbeat::unsaved_runs.
  void fill_heartbeat(Heartbeat& heartbeat, bool lists_runs = true) const;
  // Drops the reports whose outcomes are durable according to `reply`, which answers `heartbeat`.
  void remove_saved(const Heartbeat& heartbeat, const HeartbeatReply& reply);

 private:
  struct Entry {
    EndedAttempt attempt;
    uint64_t text_bytes = 0;
  };

  // Erases the job's reports whose run index satisfies `predicate`.
  template <typename Predicate>
  void erase_reports(const std::string& job_id, const Predicate& predicate);
  void drop_shortest_runs();

  uint64_t max_text_bytes_;
  uint64_t text_bytes_ = 0;
  std::map<std::string, std::map<uint32_t, Entry>> attempts_;  // The last one of each job and run.
};

}  // namespace paulimesh
