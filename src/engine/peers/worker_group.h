#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "engine/peers/communicator.h"

namespace paulimesh {

// An exchange whose messages this worker has sent but not yet received.
struct PendingExchange {
  std::vector<bool> is_sender;  // By rank.
  uint32_t maximum = 0;
  std::string own_bundle;  // The messages that this worker relays for itself.
};

// Collective operations over a Communicator. Unless that verifies its messages, each ends in a checksum that is seeded
// with its sequence number. So a lost, repeated or altered message throws Interrupted whatever the transport is.
class WorkerGroup {
 public:
  // The room that a sender should reserve after a message, so that it is not copied.
  static constexpr size_t kTrailerBytes = 16;
  // Larger groups form a square grid, and exchanges relay small messages along a row and then a column. A worker then
  // needs 2 sqrt(size) connections and messages instead of `size`, plus those for its large messages.
  static constexpr uint32_t kMaxDirectPeerCount = 64;
  // Merges the value of a higher subtree into that of a lower one.
  using Combiner = std::function<void(std::string& value, std::string_view other)>;

  // While it exists, a worker whose message has not arrived calls `task` instead of waiting, until that returns false.
  // It then turns to the idle task that was created before. The group must not be replaced meanwhile.
  class IdleTask {
   public:
    IdleTask(WorkerGroup& group, std::function<bool()> task) : group_(group) {
      group.idle_tasks_.push_back(std::move(task));
    }
    IdleTask(const IdleTask&) = delete;
    IdleTask& operator=(const IdleTask&) = delete;
    ~IdleTask() { group_.idle_tasks_.pop_back(); }

   private:
    WorkerGroup& group_;
  };

  // Returns whether an idle task should return, since the awaited message has arrived. Only for the waiting thread.
  bool should_end_idle_task() { return has_message(awaited_peer_); }

  // A null `communicator` makes a group of one.
  explicit WorkerGroup(Communicator* communicator = nullptr);

  [[nodiscard]] uint32_t get_rank() const { return rank_; }
  [[nodiscard]] uint32_t get_size() const { return size_; }
  // If true, every worker takes part in every exchange, whichever senders and receivers it names.
  [[nodiscard]] bool relays_messages() const;
  [[nodiscard]] uint64_t get_sent_bytes() const { return sent_bytes_; }
  // These count from the previous call.
  uint64_t take_sent_bytes();
  uint64_t take_exchange_count();
  double take_waiting_seconds();
  void set_waiting_seconds(double seconds) { waiting_seconds_ = seconds; }

  // As in Communicator. The receiver must take such a message before its next collective operation.
  void send_message(uint32_t peer, std::string message);
  std::string receive_message(uint32_t peer);
  bool has_message(uint32_t peer) { return communicator_->has_message(peer); }
  uint32_t wait_for_sender(std::span<const uint32_t> peers, uint32_t awaited_peer);
  // The same with a number, to which the receiver raises its `maximum`.
  void send_with_maximum(uint32_t peer, std::string message, uint32_t maximum);
  std::string receive_with_maximum(uint32_t peer, uint32_t& maximum);
  // Counts a phase of such messages for take_exchange_count.
  void count_exchange();

  // Sends messages[p] to each worker p, and replaces it with p's message to this worker. `maximum` becomes the largest
  // value that any worker passed.
  void exchange_messages(std::vector<std::string>& messages, uint32_t& maximum);
  // The two halves of an exchange among some of the workers. is_receiver[p] must equal p's is_sender for this worker,
  // and hold if messages[p] is not empty. Several exchanges may be pending: all workers must then start and finish them
  // in the same sequence of calls, oldest first, and call nothing else in between.
  PendingExchange start_exchange(std::vector<std::string> messages, const std::vector<bool>& is_receiver,
                                 std::vector<bool> is_sender, uint32_t maximum = 0);
  std::vector<std::string> finish_exchange(PendingExchange& exchange);

  // Returns the combination of all workers' values on rank 0, and an arbitrary string elsewhere.
  std::string reduce_to_root(std::string value, const Combiner& combine);
  // Returns the value of rank 0.
  std::string broadcast_value(std::string value);
  // Replace each element with its sum modulo 2^64, or its maximum, over all workers. All pass equally many words.
  void sum_words(std::vector<uint64_t>& words);
  void maximize_words(std::vector<uint64_t>& words);

 private:
  [[nodiscard]] uint32_t get_grid_width() const;
  [[nodiscard]] uint32_t get_relay(uint32_t source, uint32_t column) const;
  void send_along_row(std::vector<std::string>& messages, PendingExchange& exchange);
  void relay_along_column(std::vector<std::string>& messages, PendingExchange& exchange);
  void reduce_words(std::vector<uint64_t>& words, uint64_t (*combine)(uint64_t, uint64_t));

  Communicator* communicator_;
  uint32_t rank_ = 0;
  uint32_t size_ = 1;
  std::vector<uint64_t> sent_counts_;
  std::vector<uint64_t> received_counts_;
  uint64_t sent_bytes_ = 0;
  uint64_t exchange_count_ = 0;
  double waiting_seconds_ = 0;
  std::vector<std::function<bool()>> idle_tasks_;
  uint32_t awaited_peer_ = 0;  // While an idle task runs.
};

}  // namespace paulimesh
