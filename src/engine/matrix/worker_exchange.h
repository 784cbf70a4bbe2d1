#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "engine/matrix/matrix_context.h"

// The collective operations of the matrix engine.
namespace paulimesh::matrix {

// Sums `totals` over all workers, modulo 2^64. It consists of uint64_t members only.
template <typename Totals>
Totals sum_over_workers(WorkerGroup& workers, const Totals& totals) {
  if (workers.get_size() == 1) return totals;
  constexpr size_t kWordBytes = sizeof(uint64_t);
  auto fields = std::bit_cast<std::array<uint64_t, sizeof(Totals) / kWordBytes>>(totals);
  std::vector<uint64_t> words(fields.begin(), fields.end());
  workers.sum_words(words);
  std::ranges::copy(words, fields.begin());
  return std::bit_cast<Totals>(fields);
}

inline uint64_t maximize_over_workers(WorkerGroup& workers, uint64_t value) {
  std::vector<uint64_t> words = {value};
  workers.maximize_words(words);
  return words[0];
}

// Returns the sum of the equally long `histograms` of all threads of all workers.
inline std::vector<uint64_t> sum_histograms(WorkerGroup& workers, PerThread<std::vector<uint64_t>>& histograms) {
  std::vector<uint64_t> sums = std::move(histograms[0]);
  for (size_t thread = 1; thread < histograms.size(); ++thread) {
    for (size_t bin = 0; bin < sums.size(); ++bin) sums[bin] += histograms[thread][bin];
  }
  workers.sum_words(sums);
  return sums;
}

// A part of a message that one thread writes, and one thread of its receiver reads.
struct Section {
  uint32_t peer = 0;
  std::string bytes;
};

// An exchange whose sections this worker has sent. Several may be pending, as in WorkerGroup::start_exchange.
class PendingInbox {
 public:
  // Collective, but it does not wait. The first arguments are those of an Inbox. Each peer also gets `words`, which
  // must be equally long on all workers, for Inbox::get_sums. That saves the two phases of WorkerGroup::sum_words.
  PendingInbox(const MatrixContext& context, std::vector<Section> sections, uint32_t maximum = 0,
               std::span<const uint64_t> words = {});

 private:
  friend class Inbox;

  Reservation reservation_;
  size_t word_count_;
  std::string own_message_;
  PendingExchange exchange_;
};

// The sections that a worker has received in one exchange.
class Inbox {
 public:
  struct SectionView {
    uint32_t peer = 0;
    std::string_view bytes;
  };

  // Collective. Sends those of `sections` that are not empty; a peer may be this worker. `maximum` becomes the largest
  // value that any worker has passed.
  Inbox(const MatrixContext& context, std::vector<Section> sections, uint32_t& maximum);
  // Collective. `pending` is the oldest pending exchange.
  Inbox(const MatrixContext& context, PendingInbox pending);

  [[nodiscard]] uint32_t get_maximum() const { return maximum_; }
  // Modulo 2^64.
  [[nodiscard]] std::span<const uint64_t> get_sums() const { return sums_; }
  // By ascending peer, and for each peer in the order in which it listed them.
  [[nodiscard]] std::span<const SectionView> get_sections() const { return sections_; }

 private:
  Reservation reservation_;
  std::vector<std::string> messages_;
  std::vector<SectionView> sections_;
  uint32_t maximum_;
  std::vector<uint64_t> sums_;
};

}  // namespace paulimesh::matrix
