#include "compiler/interruption.h"

#include <utility>

namespace paulimesh {
namespace {

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables): it has the scope of the thread's heap meter.
thread_local const std::function<void()>* active_interruption_check = nullptr;

}  // namespace

CompilerInterruptionScope::CompilerInterruptionScope(const std::function<void()>* check_interruption)
    : outer_check_(std::exchange(active_interruption_check, check_interruption)) {}

CompilerInterruptionScope::~CompilerInterruptionScope() { active_interruption_check = outer_check_; }

void check_compiler_interruption() {
  if (active_interruption_check != nullptr) (*active_interruption_check)();
}

}  // namespace paulimesh
