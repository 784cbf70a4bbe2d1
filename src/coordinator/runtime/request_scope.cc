#include "coordinator/runtime/request_scope.h"

#include "coordinator/state/request_error.h"

namespace paulimesh {
namespace {

thread_local const RequestScope* active_request =
    nullptr;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

}  // namespace

RequestScope::RequestScope(std::string user, std::function<bool()> is_client_gone, std::function<void()> confirm_change)
    : user_(std::move(user)), is_client_gone_(std::move(is_client_gone)), confirm_change_(std::move(confirm_change)) {
  active_request = this;
}

RequestScope::~RequestScope() { active_request = nullptr; }

std::string RequestScope::get_user() { return active_request == nullptr ? "" : active_request->user_; }

void RequestScope::check_client() {
  if (active_request != nullptr && active_request->is_client_gone_()) {
    throw RequestError(RequestErrorKind::kUnavailable, "the client has closed its connection");
  }
}

void RequestScope::confirm_change() {
  if (active_request != nullptr && active_request->confirm_change_) active_request->confirm_change_();
}

std::function<void()> RequestScope::make_preemption_trigger() {
  if (active_request == nullptr) return [] {};
  return [deadline = active_request->preemption_deadline_] { *deadline = Clock::now() + std::chrono::seconds(1); };
}

}  // namespace paulimesh
