#include "accuracy/cumulants/fermions/cumulant_tables.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/prefetch.h"

namespace paulimesh::cumulants::fermions {
namespace {

// Smaller values become 0, so that products of them are not subnormal.
constexpr float kMinTableValue = 0x1p-24F;
// The largest exponent would stand for infinity in a processor's conversion.
constexpr float kMaxHalfValue = 15;
constexpr int32_t kExponentOffset = std::bit_cast<int32_t>(HalfLanes::kScale) - std::bit_cast<int32_t>(1.0F);

HalfLanes encode_lanes(const Lanes& lanes) {
  HalfLanes half{};
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    const auto bits = std::bit_cast<int32_t>(lanes.values[lane]);
    const int32_t magnitude = std::min(bits & INT32_MAX, std::bit_cast<int32_t>(kMaxHalfValue));
    const int32_t rounded = (magnitude - kExponentOffset + (1 << (HalfLanes::kShift - 1))) >> HalfLanes::kShift;
    half.values[lane] =
        static_cast<int16_t>(magnitude < std::bit_cast<int32_t>(kMinTableValue) ? 0 : rounded | (bits >> 16 & 0x8000));
  }
  return half;
}

Lanes decode_lanes(const HalfLanes& half) {
  Lanes lanes;
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    const uint32_t bits = static_cast<uint32_t>(half.values[lane]) << HalfLanes::kShift & HalfLanes::kMask;
    lanes.values[lane] = std::bit_cast<float>(bits) * HalfLanes::kScale;
  }
  return lanes;
}

// Returns what `half`, the encoding of `lanes`, lacks.
HalfLanes encode_remainder(const Lanes& lanes, const HalfLanes& half) {
  Lanes remainder = decode_lanes(half);
  for (size_t lane = 0; lane < kLaneCount; ++lane)
    remainder.values[lane] = (lanes.values[lane] - remainder.values[lane]) * CumulantTables::kRemainderScale;
  return encode_lanes(remainder);
}

// Rounds `lanes` to the values that a table can hold for `block`.
void round_lanes(const Block& block, Lanes& lanes) {
  if (block.is_pair()) {
    for (float& value : lanes.values) value = std::abs(value) < kMinTableValue ? 0 : value;
  } else {
    lanes = decode_lanes(encode_lanes(lanes));
  }
}

// The hop sums of some blocks.
struct HopSumList {
  struct PairEntry {
    Lanes sum;
    Block block;
  };

  explicit HopSumList(MemoryBudget& budget)
      : pairs(budget), quartet_keys(budget), quartet_sums(budget), quartet_remainders(budget) {}

  Buffer<PairEntry> pairs;
  Buffer<BlockKey> quartet_keys;
  Buffer<HalfLanes> quartet_sums;
  Buffer<HalfLanes> quartet_remainders;  // Only of stored blocks.
};

class HopSumBuilder {
 public:
  struct Target {
    Block block;
    BlockKey key = 0;
    // An absent block is listed only for the first stored row of which it is a branch.
    uint32_t owner_row = 0;
  };

  HopSumBuilder(const BlockSet& blocks, const Buffer<Lanes>& history, const Couplings& period, MemoryBudget& budget)
      : blocks_(blocks), history_(history), period_(period), budget_(budget), targets_(budget) {}

  void add_stored_blocks(const ChunkRunner::Chunk& chunk) {
    for (size_t row = chunk.begin; row < chunk.end; ++row)
      targets_.push_back({blocks_.get_block(row), blocks_.get_key(row)});
  }

  void add_absent_branches(const ChunkRunner::Chunk& chunk, BlockBatch& batch) {
    process_in_batches(
        blocks_, chunk, batch, [&](size_t row) { batch.add_hop_branches(period_, blocks_.get_block(row), row); },
        [&](size_t index) {
          if (batch.rows[index] / 2 != 0) return;
          Target target{batch.blocks[index], batch.keys[index] & ~BlockKey{1}, batch.items[index].source};
          if (batch.keys[index] % 2 != 0) std::swap(target.block.modes[0], target.block.modes[1]);
          for (size_t end = targets_.size(); end > 0 && targets_[end - 1].owner_row == target.owner_row; --end) {
            if (targets_[end - 1].key == target.key) return;
          }
          targets_.push_back(target);
        });
  }

  void append_hop_sums(BlockBatch& batch, HopSumList& list) {
    Buffer<Lanes> sums(budget_);
    sums.assign_zeros(targets_.size());
    process_in_batches(
        blocks_, {0, 0, targets_.size()}, batch,
        [&](size_t target) { batch.add_hop_branches(period_, targets_[target].block, target); },
        [&](size_t index) {
          constexpr size_t kPrefetchDistance = 32;
          prefetch_address(&history_[batch.rows[std::min(index + kPrefetchDistance, batch.size() - 1)] / 2]);
          const SignedRow row = batch.rows[index];
          if (row / 2 == 0) return;
          const auto [target, angle, detail] = batch.items[index];
          if (row / 2 < targets_[target].owner_row) targets_[target].key = kOmittedKey;
          const float factor = row % 2 != 0 ? -angle : angle;
          const Lanes cumulants = history_[row / 2];
          for (size_t lane = 0; lane < kLaneCount; ++lane) sums[target].values[lane] += factor * cumulants.values[lane];
        });
    for (size_t index = 0; index < targets_.size(); ++index) {
      const Target& target = targets_[index];
      if (target.key == kOmittedKey) continue;
      if (target.block.is_pair()) {
        list.pairs.push_back({sums[index], target.block});
      } else {
        list.quartet_keys.push_back(target.key);
        const HalfLanes half = encode_lanes(sums[index]);
        list.quartet_sums.push_back(half);
        if (target.owner_row == 0) list.quartet_remainders.push_back(encode_remainder(sums[index], half));
      }
    }
  }

 private:
  static constexpr BlockKey kOmittedKey = 1;

  const BlockSet& blocks_;
  const Buffer<Lanes>& history_;
  const Couplings& period_;
  MemoryBudget& budget_;
  Buffer<Target> targets_;
};

}  // namespace

CumulantTables::CumulantTables(const BlockSet& blocks, Buffer<Lanes> history, const Couplings& period, ThreadPool& pool,
                               MemoryBudget& budget)
    : pair_index(period.hops.size(), budget),
      pair_cumulants(budget),
      pair_hop_sums(budget),
      quartet_index(budget),
      quartet_cumulants(budget),
      hop_sum_index(budget),
      quartet_hop_sums(budget),
      hop_sum_remainders(budget) {
  const size_t row_count = blocks.get_row_count();
  const size_t chunk_count = ChunkRunner::count_chunks(row_count - 1);
  ChunkRunner runner(pool, budget);
  runner.run_chunks(1, row_count, [&](const ChunkRunner::Chunk& chunk, BlockBatch& /*batch*/) {
    for (size_t row = chunk.begin; row < chunk.end; ++row) round_lanes(blocks.get_block(row), history[row]);
  });
  // One list for the rows of each chunk, and then one for their absent branches.
  std::vector<HopSumList> lists;
  while (lists.size() < 2 * chunk_count) lists.emplace_back(budget);
  runner.run_chunks(1, row_count, [&](const ChunkRunner::Chunk& chunk, BlockBatch& batch) {
    HopSumBuilder stored(blocks, history, period, budget);
    stored.add_stored_blocks(chunk);
    stored.append_hop_sums(batch, lists[chunk.index]);
    HopSumBuilder absent(blocks, history, period, budget);
    absent.add_absent_branches(chunk, batch);
    absent.append_hop_sums(batch, lists[chunk_count + chunk.index]);
  });

  pair_cumulants.push_back({});
  pair_hop_sums.push_back({});
  Buffer<BlockKey> keys(budget);
  keys.push_back(0);
  std::vector<size_t> first_rows;
  for (const HopSumList& list : lists) {
    for (const auto& [sum, block] : list.pairs) {
      pair_index.insert_orbit(blocks.get_group(), block, static_cast<uint32_t>(pair_hop_sums.size()));
      pair_hop_sums.push_back(sum);
      pair_cumulants.push_back({});
    }
    first_rows.push_back(keys.size());
    keys.set_end(std::ranges::copy(list.quartet_keys, keys.reserve_tail(list.quartet_keys.size())).out);
  }
  first_rows.push_back(keys.size());
  quartet_cumulants.assign_zeros(first_rows[chunk_count]);
  runner.run_chunks(1, row_count, [&](const ChunkRunner::Chunk& chunk, BlockBatch& /*batch*/) {
    size_t quartet_row = first_rows[chunk.index];
    for (size_t row = chunk.begin; row < chunk.end; ++row) {
      const Block& block = blocks.get_block(row);
      if (block.is_pair()) {
        pair_cumulants[pair_index.find_row(block.modes[0], block.modes[1]) / 2] = history[row];
      } else {
        quartet_cumulants[quartet_row++] = encode_lanes(history[row]);
      }
    }
  });
  history.release_memory();
  quartet_hop_sums.assign_zeros(keys.size());
  hop_sum_remainders.assign_zeros(quartet_cumulants.size());
  pool.run_tasks(lists.size(), [&](size_t index, uint32_t /*thread_index*/) {
    std::ranges::copy(lists[index].quartet_sums, quartet_hop_sums.data() + first_rows[index]);
    if (index < chunk_count)
      std::ranges::copy(lists[index].quartet_remainders, hop_sum_remainders.data() + first_rows[index]);
  });
  lists.clear();
  pool.run_tasks(2, [&](size_t task, uint32_t /*thread_index*/) {
    BlockIndex& index = task == 0 ? hop_sum_index : quartet_index;
    const size_t key_count = task == 0 ? keys.size() : quartet_cumulants.size();
    index.reset_buckets(key_count);
    index.insert_keys({keys.data(), key_count}, 1);
  });
}

}  // namespace paulimesh::cumulants::fermions
