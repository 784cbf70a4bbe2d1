#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/cancellation.h"

namespace paulimesh {

// Reliable, ordered messages between the workers of one epoch of one run. One thread calls it at a time.
// Workers advance in lock-step, so at most a few messages to each peer are outstanding, and the engine limits their
// sizes and charges them to its memory budget.
class Communicator {
 public:
  virtual ~Communicator() = default;
  [[nodiscard]] virtual uint32_t get_rank() const = 0;
  [[nodiscard]] virtual uint32_t get_size() const = 0;
  // Queues `message`, which may be empty, without waiting for `peer` to receive. `peer` is never this rank.
  virtual void send_message(uint32_t peer, std::string message) = 0;
  // Waits for the next message from `peer`. Throws Interrupted.
  virtual std::string receive_message(uint32_t peer) = 0;
  // Returns whether receive_message would return or throw without waiting.
  virtual bool has_message(uint32_t peer) = 0;
  // Waits for a message from any of `peers`, and returns its sender for receive_message. `awaited_peer` is one of them
  // that will send in any case; the call throws Interrupted if that one fails.
  virtual uint32_t wait_for_sender(std::span<const uint32_t> peers, uint32_t awaited_peer) = 0;
  // Returns whether receive_message throws for a lost, repeated or altered message.
  [[nodiscard]] virtual bool verifies_messages() const { return false; }
  // Returns the part of all waits so far in which the message had already been sent, if the transport measures it.
  [[nodiscard]] virtual double get_transit_seconds() const { return 0; }
};

}  // namespace paulimesh
