#pragma once

#include <functional>
#include <string>

namespace paulimesh {

// Describes the request that this thread serves while the scope exists. The leader's own tasks have no scope.
class RequestScope {
 public:
  RequestScope(std::string user, std::function<bool()> is_client_gone);
  ~RequestScope();
  RequestScope(const RequestScope&) = delete;
  RequestScope& operator=(const RequestScope&) = delete;

  // Returns an empty name outside a scope.
  static std::string get_user();
  // Throws RequestError if this thread's request has lost its client.
  static void check_client();

 private:
  std::string user_;
  std::function<bool()> is_client_gone_;
};

}  // namespace paulimesh
