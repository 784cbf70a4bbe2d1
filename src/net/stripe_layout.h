#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "net/peer_link.h"

namespace paulimesh {

inline constexpr size_t kStripeChannelCount = 4;

// How the messages between one member and its peers are split into stripes, and which channels carry those. Both ends
// of a link derive the same. With few peers, a message is split so that all channels work on it. With many, the
// channels work on different peers, which saves connections, wakeups and the copy that joins the stripes.
class StripeLayout {
 public:
  StripeLayout(uint32_t rank, size_t member_count) : rank_(rank), peer_count_(std::max<size_t>(member_count, 2) - 1) {}

  // Returns 0 for a message that the calling thread sends itself.
  [[nodiscard]] size_t count_stripes(size_t message_size) const {
    if (message_size < kMinStripedSize) return 0;
    const size_t parallel_count =
        peer_count_ < kStripeChannelCount ? std::min(message_size / kMinParallelStripeSize, kStripeChannelCount) : 0;
    return std::max(parallel_count, (message_size + kMaxDataFrameSize - 1) / kMaxDataFrameSize);
  }

  // `stripe_index` counts all stripes in one direction of the link.
  [[nodiscard]] size_t select_channel(uint32_t peer, size_t message_size, uint64_t stripe_index) const {
    const size_t channel_count = message_size > kMaxDataFrameSize
                                     ? kStripeChannelCount
                                     : std::clamp<size_t>(kUsualConnectionCount / peer_count_, 1, kStripeChannelCount);
    return (rank_ + peer + stripe_index % channel_count) % kStripeChannelCount;
  }

 private:
  // A shorter message costs less on the calling thread than the wakeups of a channel would.
  static constexpr size_t kMinStripedSize = 32 << 10;
  static constexpr size_t kMinParallelStripeSize = 64 << 10;
  static constexpr size_t kUsualConnectionCount = 16;  // Of one member's outgoing stripes.

  uint32_t rank_;
  size_t peer_count_;
};

}  // namespace paulimesh
