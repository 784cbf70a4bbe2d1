#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <exception>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "engine/peers/communicator.h"

namespace paulimesh {

// Connects workers that run in threads of one process.
class MemoryNetwork {
 public:
  // Returns the messages to deliver instead of `message`. Calls are serialized.
  using MessageFilter =
      std::function<std::vector<std::string>(uint32_t sender, uint32_t receiver, std::string message)>;

  // Rank 0 sleeps for `receive_delay` before it receives a message.
  MemoryNetwork(uint32_t worker_count, MessageFilter filter, std::chrono::microseconds receive_delay);

  [[nodiscard]] Communicator& get_communicator(uint32_t rank) { return *communicators_[rank]; }

  // Calls `run_worker` for each rank in its own thread and returns what each threw, or null. Once every unfinished
  // worker waits for a message, all of them get Interrupted, so a lost message or worker needs no timeout.
  std::vector<std::exception_ptr> run_workers(const std::function<void(uint32_t rank)>& run_worker);

 private:
  class Endpoint;

  struct Mailbox {
    std::vector<std::deque<std::string>> messages;  // By sender.
    std::span<const uint32_t> awaited_senders;
    std::condition_variable changed;
  };

  void deliver_message(uint32_t sender, uint32_t receiver, std::string message);
  std::string take_message(uint32_t sender, uint32_t receiver);
  // These two require `mutex_`.
  uint32_t wait_for_sender(std::span<const uint32_t> senders, uint32_t awaited_sender, uint32_t receiver,
                           std::unique_lock<std::mutex>& lock);
  void decrement_running_count();

  MessageFilter filter_;
  std::chrono::microseconds receive_delay_;
  std::vector<std::unique_ptr<Communicator>> communicators_;
  std::mutex mutex_;  // Guards the members below.
  std::vector<Mailbox> mailboxes_;
  size_t running_count_ = 0;  // Workers that have not finished and do not wait for a message.
  bool is_deadlocked_ = false;
};

}  // namespace paulimesh
