#pragma once

#include <condition_variable>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "net/listener.h"
#include "protocol/worker_session.h"
#include "storage/file_server.h"
#include "worker/attempt.h"
#include "worker/file_maintainer.h"
#include "worker/forecast_runner.h"

namespace paulimesh {

// Converges on the leader's desired state, and serves the data plane.
class Worker final : public WorkerDelegate {
 public:
  // Throws NetworkError if it cannot listen.
  Worker(WorkerSettings settings, LeaderLink leader, const TlsContext* tls, FileStore& store);
  ~Worker() override;
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;

  WorkerReport get_report() override;
  void apply_desired_state(const DesiredState& state) override;
  [[nodiscard]] uint16_t get_port() const { return listener_.get_port(); }

 private:
  void handle_request(Connection connection, const Frame& request);
  // Destroys cancelled attempts, unused jobs and expired connections.
  void collect_garbage();

  WorkerContext context_;
  JobCache jobs_;
  ForecastRunner pilots_{context_, jobs_};
  FileServer file_server_;
  Listener listener_;
  FileMaintainer file_maintainer_;

  std::mutex mutex_;
  std::condition_variable changed_;
  bool stopping_ = false;
  std::map<uint64_t, std::unique_ptr<Attempt>> attempts_;
  std::list<std::unique_ptr<Attempt>> cancelled_attempts_;
  std::jthread garbage_collector_;
};

}  // namespace paulimesh
