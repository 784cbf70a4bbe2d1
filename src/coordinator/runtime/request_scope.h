#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <string>

namespace paulimesh {

// Describes the request that this thread serves while the scope exists. The leader's own tasks have no scope.
class RequestScope {
 public:
  RequestScope(std::string user, std::function<bool()> is_client_gone, std::function<void()> confirm_change = nullptr);
  ~RequestScope();
  RequestScope(const RequestScope&) = delete;
  RequestScope& operator=(const RequestScope&) = delete;

  // Returns an empty name outside a scope.
  static std::string get_user();
  // Throws RequestError if this thread's request has lost its client.
  static void check_client();
  // Throws RequestError unless this thread's request may still change the state. It may block, so call it just before
  // taking the state's lock.
  static void confirm_change();
  // Returns a function with which any thread, also after the scope's end, asks this thread's request to release its
  // memory. The request does so only if its client is slow. Each call is valid for a second.
  static std::function<void()> make_preemption_trigger();

  [[nodiscard]] bool is_preemption_requested() const { return Clock::now() < preemption_deadline_->load(); }

 private:
  using Clock = std::chrono::steady_clock;

  std::string user_;
  std::function<bool()> is_client_gone_;
  std::function<void()> confirm_change_;
  std::shared_ptr<std::atomic<Clock::time_point>> preemption_deadline_ =
      std::make_shared<std::atomic<Clock::time_point>>();
};

}  // namespace paulimesh
