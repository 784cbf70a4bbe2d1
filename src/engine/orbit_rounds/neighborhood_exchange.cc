#include "engine/orbit_rounds/neighborhood_exchange.h"

#include <algorithm>
#include <utility>

namespace paulimesh {

NeighborhoodExchange::NeighborhoodExchange(WorkerGroup& workers, const Neighborhood& neighborhood,
                                           MessageVisitor visit_message)
    : workers_(workers),
      neighborhood_(neighborhood),
      visit_message_(std::move(visit_message)),
      is_relaying_(is_relayed()) {
  if (!is_relayed())
    std::ranges::remove_copy(neighborhood.ranks, std::back_inserter(sending_ranks_), workers.get_rank());
}

// Relaying takes two hops and makes all workers wait for each other, so a large group allows more peers.
bool NeighborhoodExchange::is_relayed() const {
  return neighborhood_.max_peer_count > std::max(WorkerGroup::kMaxDirectPeerCount, workers_.get_size() / 3);
}

void NeighborhoodExchange::send_messages(std::vector<std::string> messages, bool is_last) {
  if (is_relayed()) return relay_messages(std::move(messages), is_last);
  workers_.count_exchange();
  const std::vector<uint16_t>& ranks = neighborhood_.ranks;
  // Each worker starts with its successor, so that they do not all send to one worker first.
  const size_t first_peer = neighborhood_.peer_of_rank[workers_.get_rank()];
  for (size_t distance = 0; distance < ranks.size(); ++distance) {
    const size_t peer = (first_peer + distance) % ranks.size();
    if (ranks[peer] == workers_.get_rank()) {
      visit_message_(peer, messages[peer]);
    } else {
      workers_.send_with_maximum(ranks[peer], std::move(messages[peer]), is_last ? 0 : 1);
    }
  }
}

void NeighborhoodExchange::receive_messages() {
  for (size_t index = sending_ranks_.size(); index-- > 0;) {
    if (workers_.has_message(sending_ranks_[index])) receive_message(sending_ranks_[index]);
  }
}

void NeighborhoodExchange::wait_for_message(size_t awaited_peer) {
  if (!is_relayed()) receive_message(workers_.wait_for_sender(sending_ranks_, neighborhood_.ranks[awaited_peer]));
}

void NeighborhoodExchange::receive_message(uint32_t rank) {
  uint32_t has_successor = 0;
  visit_message_(neighborhood_.peer_of_rank[rank], workers_.receive_with_maximum(rank, has_successor));
  if (has_successor == 0) std::erase(sending_ranks_, rank);
}

void NeighborhoodExchange::relay_messages(std::vector<std::string> messages, bool is_last) {
  const std::vector<uint16_t>& ranks = neighborhood_.ranks;
  std::vector<std::string> messages_by_rank(workers_.get_size());
  for (size_t peer = 0; peer < messages.size(); ++peer) messages_by_rank[ranks[peer]] = std::move(messages[peer]);
  uint32_t has_successor = is_last ? 0 : 1;
  workers_.exchange_messages(messages_by_rank, has_successor);
  is_relaying_ = has_successor != 0;
  for (size_t peer = 0; peer < ranks.size(); ++peer)
    visit_message_(peer, std::exchange(messages_by_rank[ranks[peer]], {}));
}

void NeighborhoodExchange::finish_relaying() {
  while (is_relaying_) relay_messages({}, true);
}

}  // namespace paulimesh
