#pragma once

#include <functional>
#include <string>
#include <vector>

#include "engine/orbit_rounds/neighborhood.h"
#include "engine/peers/worker_group.h"

namespace paulimesh {

// Sends messages to all peers of a worker at once, and receives theirs as they arrive. Workers may send different
// numbers of messages.
class NeighborhoodExchange {
 public:
  using MessageVisitor = std::function<void(size_t peer, std::string_view message)>;

  // All methods pass the messages that they receive to `visit_message`.
  NeighborhoodExchange(WorkerGroup& workers, const Neighborhood& neighborhood, MessageVisitor visit_message);

  // If true, some worker has too many peers for a connection each. send_messages is then collective and receives too,
  // and the next two methods do nothing.
  [[nodiscard]] bool is_relayed() const;
  // `messages` has an element for each peer.
  void send_messages(std::vector<std::string> messages, bool is_last);
  // Receives at most one message from each peer, and does not wait.
  void receive_messages();
  // Waits for a message from any peer. `awaited_peer` has yet to send one.
  void wait_for_message(size_t awaited_peer);
  // Relays the messages of other workers until all have sent their last one.
  void finish_relaying();

 private:
  void receive_message(uint32_t rank);
  void relay_messages(std::vector<std::string> messages, bool is_last);

  WorkerGroup& workers_;
  const Neighborhood& neighborhood_;
  MessageVisitor visit_message_;
  std::vector<uint32_t> sending_ranks_;  // The peers whose last message has not arrived.
  bool is_relaying_;
};

}  // namespace paulimesh
