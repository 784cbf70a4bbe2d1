#include "coordinator/runtime/request_scope.h"

#include "coordinator/state/request_error.h"

namespace paulimesh {
namespace {

thread_local const RequestScope* active_request =
    nullptr;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

}  // namespace

RequestScope::RequestScope(std::string user, std::function<bool()> is_client_gone)
    : user_(std::move(user)), is_client_gone_(std::move(is_client_gone)) {
  active_request = this;
}

RequestScope::~RequestScope() { active_request = nullptr; }

std::string RequestScope::get_user() { return active_request == nullptr ? "" : active_request->user_; }

void RequestScope::check_client() {
  if (active_request != nullptr && active_request->is_client_gone_()) {
    throw RequestError(RequestErrorKind::kUnavailable, "the client has closed its connection");
  }
}

}  // namespace paulimesh
