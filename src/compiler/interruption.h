#pragma once

#include <functional>

namespace paulimesh {

// While it exists, check_compiler_interruption on this thread calls `check_interruption`, which may throw.
class CompilerInterruptionScope {
 public:
  // `check_interruption` must outlive the scope.
  explicit CompilerInterruptionScope(const std::function<void()>* check_interruption);
  ~CompilerInterruptionScope();
  CompilerInterruptionScope(const CompilerInterruptionScope&) = delete;
  CompilerInterruptionScope& operator=(const CompilerInterruptionScope&) = delete;

 private:
  const std::function<void()>* outer_check_;
};

// For loops over a circuit that seldom allocate. The heap meter interrupts the other passes.
void check_compiler_interruption();

}  // namespace paulimesh
