#pragma once

#include <cstdint>
#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "engine/distributed/worker_group.h"
#include "engine/orbit_rounds/neighborhood.h"
#include "engine/orbit_rounds/shard_state.h"

namespace paulimesh {

// One thread's buffers for the sections that a stage of a shard sends.
class SectionWriter {
 public:
  explicit SectionWriter(MemoryBudget& budget) : budget_(budget) {}

  // The result is valid until the next call.
  Buffer<char>& get_section(uint16_t peer) {
    while (sections_.size() <= peer) [[unlikely]] sections_.emplace_back(budget_);
    return sections_[peer];
  }
  [[nodiscard]] std::span<Buffer<char>> get_sections() { return sections_; }

 private:
  MemoryBudget& budget_;
  std::vector<Buffer<char>> sections_;  // By peer.
};

// The messages between a worker and its peers about one stage of a batch of shards.
//
// Every peer gets a message, since an empty one tells it to go on. If some worker has too many peers for a connection
// each, all workers relay all messages.
class BatchMessages {
 public:
  using SectionVisitor = std::function<void(uint32_t shard, const ShardSection& section)>;

  BatchMessages(WorkerGroup& workers, const Neighborhood& neighborhood, MemoryBudget& budget)
      : workers_(workers), neighborhood_(neighborhood), peers_(neighborhood.ranks.size()), reservation_(budget) {}

  // If true, the messages of a batch must be received before those of the next are sent.
  static bool is_relayed(const Neighborhood& neighborhood);

  // Empties `sections`. Threads may call it concurrently.
  void add_sections(uint32_t shard, SectionWriter& sections);
  // All workers send their batches in one order, and receive them in that order.
  void send_messages(uint32_t maximum);
  // Returns whether all messages have arrived. It waits for them only if `is_blocking`.
  bool receive_messages(bool is_blocking);

  // These two describe the received messages.
  void visit_sections(const SectionVisitor& visit_section) const;
  // The largest argument of send_messages among this worker and the senders.
  [[nodiscard]] uint32_t get_maximum() const { return maximum_; }

 private:
  struct Peer {
    std::string output;
    std::string input;
  };

  void store_input(Peer& peer, std::string_view message);

  WorkerGroup& workers_;
  const Neighborhood& neighborhood_;
  std::mutex mutex_;  // Guards the outputs and `reservation_` in add_sections.
  std::vector<Peer> peers_;
  // Of the outputs too after they are sent, since the transport may still hold them.
  Reservation reservation_;
  size_t received_count_ = 0;
  uint32_t maximum_ = 0;
};

}  // namespace paulimesh
