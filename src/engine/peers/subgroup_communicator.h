#pragma once

#include <utility>

#include "engine/peers/communicator.h"

namespace paulimesh {

// Connects the first `size` ranks of `parent`, which must outlive it.
class SubgroupCommunicator final : public Communicator {
 public:
  SubgroupCommunicator(Communicator& parent, uint32_t size) : parent_(parent), size_(size) {}

  [[nodiscard]] uint32_t get_rank() const override { return parent_.get_rank(); }
  [[nodiscard]] uint32_t get_size() const override { return size_; }
  void send_message(uint32_t peer, std::string message) override { parent_.send_message(peer, std::move(message)); }
  std::string receive_message(uint32_t peer) override { return parent_.receive_message(peer); }
  bool has_message(uint32_t peer) override { return parent_.has_message(peer); }
  uint32_t wait_for_sender(std::span<const uint32_t> peers, uint32_t awaited_peer) override {
    return parent_.wait_for_sender(peers, awaited_peer);
  }
  [[nodiscard]] bool verifies_messages() const override { return parent_.verifies_messages(); }

 private:
  Communicator& parent_;
  uint32_t size_;
};

}  // namespace paulimesh
