#include "protocol/worker_session.h"

#include <atomic>
#include <latch>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "api/http_server.h"
#include "protocol/control_messages.h"

// WorkerSession is tested in this component, since it needs HttpServer as its coordinators.
namespace paulimesh {
namespace {

class IdleWorkerDelegate : public WorkerDelegate {
 public:
  WorkerReport get_report() override { return {}; }
  void apply_desired_state(const DesiredState& /*state*/) override {}
};

TEST(WorkerSessionTest, JobTextComesFromTheNextLeaderIfTheFirstStopsDuringTheRequest) {
  std::atomic<uint64_t> leader_term = 1;
  std::latch has_polled(1);
  std::atomic<bool> is_first_poll = true;
  std::latch test_end(1);
  const auto start_coordinator = [&](uint64_t term) {
    return HttpServer({false, "127.0.0.1", 0}, {}, [&, term](HttpExchange& exchange) {
      exchange.read_body(1 << 20);
      if (term != leader_term) return HttpResponse{503};
      const std::string target(exchange.get_request().target);
      if (target == kHeartbeatPath) {
        const HeartbeatReply reply{.leader_term = term, .interval_seconds = 0.01, .timeout_seconds = 60};
        return HttpResponse{200, nlohmann::json(reply).dump()};
      }
      if (target == kJobTextPath && term == 2) return HttpResponse{200, "job text"};
      if (target == kJobTextPath) leader_term = 2;
      if (target == kPollPath && is_first_poll.exchange(false)) has_polled.count_down();
      test_end.wait();
      return HttpResponse{503};
    });
  };
  const HttpServer first_leader = start_coordinator(1);
  const HttpServer next_leader = start_coordinator(2);
  ClusterConfig config;
  for (const HttpServer* server : {&first_leader, &next_leader})
    config.coordinators.push_back(fmt::format("http://127.0.0.1:{}", server->get_port()));
  IdleWorkerDelegate delegate;
  WorkerSession session(config, {}, {}, delegate);
  session.start_threads();
  has_polled.wait();
  std::string text;
  EXPECT_NO_THROW(text = session.fetch_job("job", 1));
  EXPECT_EQ(text, "job text");
  session.stop_threads();
  test_end.count_down();
}

TEST(WorkerSessionTest, JobTextIsRequestedAgainWhileTheLeaderIsBusy) {
  std::atomic<int> request_count = 0;
  std::latch has_polled(1);
  std::atomic<bool> is_first_poll = true;
  const HttpServer leader({false, "127.0.0.1", 0}, {}, [&](HttpExchange& exchange) {
    exchange.read_body(1 << 20);
    const std::string target(exchange.get_request().target);
    if (target == kHeartbeatPath) {
      const HeartbeatReply reply{.leader_term = 1, .interval_seconds = 0.01, .timeout_seconds = 60};
      return HttpResponse{200, nlohmann::json(reply).dump()};
    }
    if (target == kJobTextPath) return ++request_count > 3 ? HttpResponse{200, "job text"} : HttpResponse{429};
    if (is_first_poll.exchange(false)) has_polled.count_down();
    return HttpResponse{503};
  });
  ClusterConfig config;
  config.coordinators.push_back(fmt::format("http://127.0.0.1:{}", leader.get_port()));
  IdleWorkerDelegate delegate;
  WorkerSession session(config, {}, {}, delegate);
  session.start_threads();
  has_polled.wait();
  EXPECT_EQ(session.fetch_job("job", 1), "job text");
}

}  // namespace
}  // namespace paulimesh
