#pragma once

#include <cstdint>
#include <initializer_list>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "engine/layers/stage_messages.h"

namespace paulimesh::layers {

// The message for one peer, to which several threads append.
struct alignas(kCacheLineBytes) PeerMessage {
  std::mutex mutex;
  std::string bytes;
};

// Appends the sections of one thread.
class TaskSectionWriter {
 public:
  explicit TaskSectionWriter(std::span<PeerMessage> messages) : messages_(messages) {}

  // The following sections belong to this task of the exchange.
  void select_task(size_t task) { task_ = task; }
  // The section consists of `parts`. A task has at most one for each peer.
  void write_section(uint32_t peer, std::initializer_list<std::string_view> parts);

 private:
  std::span<PeerMessage> messages_;  // By peer.
  size_t task_ = 0;
};

// The messages of one exchange, and a writer for each thread of a pool.
class TaskSectionWriters {
 public:
  TaskSectionWriters(const ThreadPool& pool, uint32_t worker_count)
      : messages_(worker_count), writers_(pool, std::span(messages_)) {}

  TaskSectionWriter& operator[](size_t thread_index) { return writers_[thread_index]; }
  std::string take_message(uint32_t peer) { return std::move(messages_[peer].bytes); }

 private:
  std::vector<PeerMessage> messages_;
  matrix::PerThread<TaskSectionWriter> writers_;
};

// One exchange among the workers, with sections for consecutive tasks. Several may be pending, as in WorkerGroup.
class TaskExchange {
 public:
  // Collective. Sends the sections without waiting. The last two arguments are those of WorkerGroup::start_exchange.
  TaskExchange(const matrix::MatrixContext& context, size_t task_count, TaskSectionWriters sections,
               const std::vector<bool>& is_receiver, const std::vector<bool>& is_sender);

  // Collective. Waits for the sections of all senders.
  void receive_sections();
  [[nodiscard]] std::span<const PeerSectionView> get_sections(size_t task) const {
    return {sections_.data() + section_offsets_[task], sections_.data() + section_offsets_[task + 1]};
  }
  // By rank: the peers to which this worker has sent sections, and those from which it has received some.
  [[nodiscard]] const std::vector<bool>& get_destinations() const { return is_destination_; }
  [[nodiscard]] const std::vector<bool>& get_origins() const { return is_origin_; }

 private:
  const matrix::MatrixContext& context_;
  Reservation reservation_;
  PendingExchange exchange_;
  std::vector<bool> is_destination_;
  std::vector<bool> is_origin_;
  std::vector<std::string> messages_;
  std::vector<PeerSectionView> sections_;  // By task, and then by peer.
  std::vector<size_t> section_offsets_;    // By task.
};

}  // namespace paulimesh::layers
