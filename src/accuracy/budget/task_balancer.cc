#include "accuracy/budget/task_balancer.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cmath>
#include <deque>
#include <map>
#include <mutex>
#include <stdexcept>
#include <utility>

#include "base/bytes.h"

// A worker runs its tasks ahead of their batches, and so keeps a backlog of those. It runs the batches with the least
// cost for each item itself, and gives the others to peers that have no work left. Messages are asynchronous: the
// stepping thread handles them between two batches, and no worker waits while a peer has a backlog.

namespace paulimesh {
namespace {

// These three are costs for each thread. Tasks run while the backlog is below the first.
constexpr uint64_t kMaxBacklogCost = 60'000'000;
// A worker keeps this much work, which covers a round trip between machines.
constexpr uint64_t kReservedCost = 12'000'000;
constexpr uint64_t kMaxStolenCost = 40'000'000;
// After the last task, a steal takes this fraction of the backlog above the reserve, since other peers will steal too.
constexpr uint64_t kLastStealDivisor = 3;
constexpr std::chrono::microseconds kPollInterval(1000);
// In a larger group, the peers of a worker are those in its row and its column of a square grid.
constexpr uint32_t kMaxFullMeshSize = 16;

// The first byte of a message. Costs and sizes are varints.
enum class StealMessageType : uint8_t {
  kOffer,      // The sender's remaining cost. It permits kSteal.
  kSteal,      // The largest cost that the sender accepts. It is answered by kRequests or kExhausted.
  kRequests,   // The sender's remaining cost, or 0 to withdraw its offer. Then each request's cost, size and bytes.
  kReplies,    // The size and the bytes of each reply to the oldest unanswered kRequests that had a request.
  kExhausted,  // The sender will send no further request.
  kClosed,     // The sender's last message.
};

std::string begin_message(StealMessageType type) { return {static_cast<char>(type)}; }

std::string make_cost_message(StealMessageType type, uint64_t cost) {
  std::string message = begin_message(type);
  append_varint(message, cost);
  return message;
}

void append_sized_bytes(std::string& message, std::string_view bytes) {
  append_varint(message, bytes.size());
  message += bytes;
}

// A received message, or the replies to one, charged to the memory budget.
struct ChargedBytes {
  ChargedBytes(MemoryBudget& budget, std::string text) : bytes(std::move(text)), reservation(budget) {
    reservation.set_bytes(bytes.capacity());
  }

  std::string bytes;
  Reservation reservation;
};

// The replies to one kRequests. An element is null until it is computed.
using ReplyList = std::vector<std::unique_ptr<ChargedBytes>>;

struct StealPeer {
  uint32_t rank = 0;
  // What this worker has sent to the peer.
  bool has_sent_offer = false;
  bool has_sent_closed = false;
  // What it has received.
  uint64_t offered_cost = 0;
  bool is_exhausted = false;
  bool is_closed = false;
  std::deque<MovableBatches> exported_batches{};  // For each unanswered kRequests.
  std::deque<ReplyList> reply_lists{};
};

// One call of run_balanced_tasks in a group of several workers.
class StealingScheduler {
 public:
  StealingScheduler(const matrix::MatrixContext& context, size_t task_count, MovableTasks& tasks)
      : context_(context),
        workers_(context.workers),
        tasks_(tasks),
        thread_count_(context.pool.get_thread_count()),
        task_count_(task_count) {
    const uint32_t size = workers_.get_size();
    const uint32_t own_rank = workers_.get_rank();
    const auto width = size <= kMaxFullMeshSize ? size : static_cast<uint32_t>(std::ceil(std::sqrt(size)));
    for (uint32_t distance = 1; distance < size; ++distance) {
      const uint32_t rank = (own_rank + distance) % size;
      if (rank / width == own_rank / width || rank % width == own_rank % width) peers_.push_back({.rank = rank});
    }
  }

  void run_to_completion() {
    workers_.count_exchange();
    for (exchange_messages(); has_local_work() || wait_for_message(); exchange_messages()) {
      if (has_local_work()) run_threads();
    }
  }

 private:
  using Clock = std::chrono::steady_clock;

  struct ReceivedRequest {
    std::shared_ptr<const ChargedBytes> message;
    std::string_view bytes;
    uint64_t cost = 0;
    std::unique_ptr<ChargedBytes>* reply = nullptr;
  };
  struct ReceivedReply {
    std::shared_ptr<const ChargedBytes> message;
    std::string_view bytes;
    std::unique_ptr<MovableBatch> batch;
  };

  // Requires that no thread of the pool runs.
  [[nodiscard]] bool has_local_work() const {
    return next_task_ < task_count_ || !backlog_.empty() || !requests_.empty() || !replies_.empty();
  }

  // Returns once one thread has found no work, so that no thread blocks and all take part in later work.
  void run_threads() {
    std::atomic<bool> is_stopping = false;
    context_.pool.run_tasks(thread_count_, [&](size_t, uint32_t thread_index) {
      try {
        for (Clock::time_point poll_time = Clock::now() + kPollInterval; !is_stopping && run_next_item(thread_index);) {
          check_cancellation(context_.pool.get_cancellation_flag());
          if (thread_index != 0 || Clock::now() < poll_time) continue;
          exchange_messages();
          poll_time = Clock::now() + kPollInterval;
        }
      } catch (...) {
        is_stopping = true;
        throw;
      }
      is_stopping = true;
    });
  }

  // Returns false if there was none.
  bool run_next_item(uint32_t thread_index) {
    std::unique_lock lock(mutex_);
    if (!replies_.empty()) {
      const ReceivedReply reply = std::move(replies_.front());
      replies_.pop_front();
      lock.unlock();
      reply.batch->apply_reply(reply.bytes, thread_index);
    } else if (next_task_ < task_count_ && backlog_cost_ < kMaxBacklogCost * thread_count_) {
      const size_t task = next_task_++;
      lock.unlock();
      MovableBatches batches = tasks_.run_task(task, thread_index);
      lock.lock();
      ++finished_task_count_;
      for (std::unique_ptr<MovableBatch>& batch : batches) {
        backlog_cost_ += batch->get_cost();
        created_cost_ += batch->get_cost();
        const uint64_t item_cost = batch->get_cost() / batch->get_item_count();
        backlog_.emplace(item_cost, std::move(batch));
      }
    } else if (!requests_.empty()) {
      const ReceivedRequest request = std::move(requests_.front());
      requests_.pop_front();
      request_cost_ -= request.cost;
      lock.unlock();
      auto reply = std::make_unique<ChargedBytes>(context_.budget, tasks_.run_request(request.bytes, thread_index));
      lock.lock();
      *request.reply = std::move(reply);
    } else if (!backlog_.empty()) {
      const std::unique_ptr<MovableBatch> batch = take_batch(backlog_.begin());
      lock.unlock();
      batch->run_locally(thread_index);
    } else {
      return false;
    }
    return true;
  }

  using Backlog = std::multimap<uint64_t, std::unique_ptr<MovableBatch>>;  // By the cost of an item.

  // The next two require `mutex_`.
  std::unique_ptr<MovableBatch> take_batch(Backlog::iterator position) {
    backlog_cost_ -= position->second->get_cost();
    return std::move(backlog_.extract(position).mapped());
  }

  [[nodiscard]] uint64_t estimate_remaining_cost() const {
    return backlog_cost_ +
           created_cost_ / std::max<size_t>(finished_task_count_, 1) * (task_count_ - finished_task_count_);
  }

  // The remaining methods run on the stepping thread.
  // Handles one message, unless all peers have closed. Returns whether it has.
  bool wait_for_message() {
    std::vector<uint32_t> ranks;
    for (const StealPeer& peer : peers_) {
      if (!peer.is_closed) ranks.push_back(peer.rank);
    }
    if (ranks.empty()) return false;
    const Clock::time_point start_time = Clock::now();
    const uint32_t rank = workers_.wait_for_sender(ranks, ranks.front());
    const std::chrono::duration<double> elapsed = Clock::now() - start_time;
    workers_.set_waiting_seconds(workers_.take_waiting_seconds() + elapsed.count());
    handle_message(*std::ranges::find(peers_, rank, &StealPeer::rank));
    return true;
  }

  void exchange_messages() {
    for (StealPeer& peer : peers_) {
      while (!peer.is_closed && workers_.has_message(peer.rank)) handle_message(peer);
    }
    std::unique_lock lock(mutex_);
    const uint64_t reserved_cost = kReservedCost * thread_count_;
    const bool has_surplus = backlog_cost_ > reserved_cost;
    const bool becomes_exhausted = !is_exhausted_ && !has_surplus && finished_task_count_ == task_count_;
    const bool needs_work = backlog_cost_ + request_cost_ <= reserved_cost;
    const uint64_t remaining_cost = estimate_remaining_cost();
    lock.unlock();
    is_exhausted_ |= becomes_exhausted;
    for (StealPeer& peer : peers_) {
      if (becomes_exhausted) workers_.send_message(peer.rank, begin_message(StealMessageType::kExhausted));
      if (has_surplus && peer.is_exhausted && !std::exchange(peer.has_sent_offer, true))
        workers_.send_message(peer.rank, make_cost_message(StealMessageType::kOffer, remaining_cost));
      send_replies(peer);
      if (is_exhausted_ && peer.is_exhausted && peer.reply_lists.empty() && !std::exchange(peer.has_sent_closed, true))
        workers_.send_message(peer.rank, begin_message(StealMessageType::kClosed));
    }
    if (!is_exhausted_ || !needs_work || victim_ != nullptr) return;
    StealPeer& peer = *std::ranges::max_element(peers_, {}, &StealPeer::offered_cost);
    if (peer.offered_cost == 0) return;
    victim_ = &peer;
    workers_.send_message(peer.rank, make_cost_message(StealMessageType::kSteal, kMaxStolenCost * thread_count_));
  }

  void send_replies(StealPeer& peer) {
    const auto has_complete_list = [&] {
      const std::scoped_lock lock(mutex_);
      return std::ranges::all_of(peer.reply_lists.front(), [](const auto& reply) { return reply != nullptr; });
    };
    for (; !peer.reply_lists.empty() && has_complete_list(); peer.reply_lists.pop_front()) {
      std::string message = begin_message(StealMessageType::kReplies);
      for (const auto& reply : peer.reply_lists.front()) append_sized_bytes(message, reply->bytes);
      workers_.send_message(peer.rank, std::move(message));
    }
  }

  void handle_message(StealPeer& peer) {
    const auto message = std::make_shared<const ChargedBytes>(context_.budget, workers_.receive_message(peer.rank));
    ByteReader reader(message->bytes);
    const auto type = reader.read_value<StealMessageType>();
    if (victim_ == &peer && (type == StealMessageType::kRequests || type == StealMessageType::kExhausted))
      victim_ = nullptr;
    if (type == StealMessageType::kOffer) {
      peer.offered_cost = reader.read_varint();
    } else if (type == StealMessageType::kSteal) {
      if (!is_exhausted_) send_requests(peer, reader.read_varint());
    } else if (type == StealMessageType::kRequests) {
      peer.offered_cost = reader.read_varint();
      queue_requests(peer, message, reader);
    } else if (type == StealMessageType::kReplies && !peer.exported_batches.empty()) {
      const std::scoped_lock lock(mutex_);
      for (std::unique_ptr<MovableBatch>& batch : peer.exported_batches.front())
        replies_.push_back({message, reader.read_bytes(reader.read_varint()), std::move(batch)});
      peer.exported_batches.pop_front();
    } else if (type == StealMessageType::kExhausted) {
      peer.is_exhausted = true;
      peer.offered_cost = 0;
    } else if (type == StealMessageType::kClosed && peer.exported_batches.empty()) {
      peer.is_closed = true;
    } else {
      throw std::runtime_error(fmt::format("worker {} sent a message of type {} while {} requests were unanswered",
                                           peer.rank, static_cast<int>(type), peer.exported_batches.size()));
    }
  }

  void send_requests(StealPeer& peer, uint64_t max_cost) {
    std::unique_lock lock(mutex_);
    if (next_task_ == task_count_) {
      const uint64_t surplus_cost = backlog_cost_ - std::min(backlog_cost_, kReservedCost * thread_count_);
      max_cost = std::min(max_cost, surplus_cost / kLastStealDivisor);
    }
    MovableBatches batches;
    for (uint64_t cost = 0; cost < max_cost && !backlog_.empty(); cost += batches.back()->get_cost())
      batches.push_back(take_batch(std::prev(backlog_.end())));
    const uint64_t remaining_cost = batches.empty() ? 0 : estimate_remaining_cost();
    lock.unlock();
    peer.has_sent_offer = remaining_cost != 0;
    std::string message = make_cost_message(StealMessageType::kRequests, remaining_cost);
    for (const std::unique_ptr<MovableBatch>& batch : batches) {
      append_varint(message, batch->get_cost());
      append_sized_bytes(message, batch->make_request());
    }
    if (!batches.empty()) peer.exported_batches.push_back(std::move(batches));
    workers_.send_message(peer.rank, std::move(message));
  }

  void queue_requests(StealPeer& peer, const std::shared_ptr<const ChargedBytes>& message, ByteReader& reader) {
    std::vector<ReceivedRequest> requests;
    while (!reader.is_at_end()) {
      const uint64_t cost = reader.read_varint();
      requests.push_back({message, reader.read_bytes(reader.read_varint()), cost});
    }
    if (requests.empty()) return;
    std::unique_ptr<ChargedBytes>* reply = peer.reply_lists.emplace_back(requests.size()).data();
    const std::scoped_lock lock(mutex_);
    for (ReceivedRequest& request : requests) {
      request.reply = reply++;
      request_cost_ += request.cost;
      requests_.push_back(std::move(request));
    }
  }

  const matrix::MatrixContext& context_;
  WorkerGroup& workers_;
  MovableTasks& tasks_;
  uint32_t thread_count_;
  size_t task_count_;
  // Only the stepping thread uses these three.
  std::deque<StealPeer> peers_;
  const StealPeer* victim_ = nullptr;  // The peer that has not answered a kSteal yet.
  bool is_exhausted_ = false;

  std::mutex mutex_;  // Guards the remaining members, and the elements of each ReplyList.
  size_t next_task_ = 0;
  size_t finished_task_count_ = 0;
  uint64_t created_cost_ = 0;  // Of the batches of the finished tasks.
  Backlog backlog_;
  uint64_t backlog_cost_ = 0;
  std::deque<ReceivedRequest> requests_;
  uint64_t request_cost_ = 0;
  std::deque<ReceivedReply> replies_;
};

}  // namespace

void run_balanced_tasks(const matrix::MatrixContext& context, size_t task_count, MovableTasks& tasks) {
  if (context.workers.get_size() > 1) return StealingScheduler(context, task_count, tasks).run_to_completion();
  context.pool.run_tasks(task_count, [&](size_t task_index, uint32_t thread_index) {
    for (const std::unique_ptr<MovableBatch>& batch : tasks.run_task(task_index, thread_index))
      batch->run_locally(thread_index);
  });
}

}  // namespace paulimesh
