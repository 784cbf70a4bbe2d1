#pragma once

#include <functional>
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

 private:
  std::string user_;
  std::function<bool()> is_client_gone_;
  std::function<void()> confirm_change_;
};

}  // namespace paulimesh
