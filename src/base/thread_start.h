#pragma once

#include <chrono>
#include <future>
#include <system_error>
#include <thread>

#include "base/address_space.h"

namespace paulimesh {

// Starts a thread of an attempt. Throws std::bad_alloc if the address space limit leaves no room for its stack, since a
// restart would not help, and std::system_error for another cause.
template <typename Thread = std::thread, typename Function>
Thread start_attempt_thread(Function function) {
  try {
    return Thread(std::move(function));
  } catch (const std::system_error&) {
    if (lacks_stack_address_space()) throw std::bad_alloc();
    throw;
  }
}

// Runs the main loop of a daemon's thread, and starts it again after a failed allocation.
template <typename Loop>
void run_service_loop(const Loop& run_loop) {
  constexpr std::chrono::milliseconds kRestartDelay{100};
  while (true) {
    try {
      return run_loop();
    } catch (const std::bad_alloc&) {
      std::this_thread::sleep_for(kRestartDelay);
    }
  }
}

// Runs `task` on a new thread, or before it returns if no thread can start.
template <typename Task>
auto start_async_task(const Task& task) {
  // `task` is copied, since a failed start would have consumed a moved one.
  auto result = std::async(std::launch::async | std::launch::deferred, task);
  if (result.wait_for(std::chrono::seconds(0)) == std::future_status::deferred) result.wait();
  return result;
}

}  // namespace paulimesh
