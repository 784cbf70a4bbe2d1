#include "engine/matrix/snapshot_product.h"

#include "engine/matrix/integer_codec.h"

namespace paulimesh::matrix {
namespace {

// Values change smoothly, so a message has each snapshot's difference from a linear extrapolation, modulo 2^32.
uint32_t predict_snapshot(const Value* snapshots, size_t snapshot) {
  if (snapshot < 2) return snapshot == 0 ? 0 : snapshots[0];
  return 2 * static_cast<uint32_t>(snapshots[snapshot - 1]) - static_cast<uint32_t>(snapshots[snapshot - 2]);
}

}  // namespace

SnapshotProduct::SnapshotProduct(const MatrixContext& context, const LayerMatrix& matrix,
                                 std::span<const std::vector<int64_t>> weights, OperandRounding rounding,
                                 const Value* snapshots, size_t snapshot_count)
    : instruction_set_(context.instruction_set),
      matrix_(matrix),
      weights_(weights),
      rounding_(rounding),
      snapshots_(snapshots),
      snapshot_count_(snapshot_count),
      wide_operands_(context.budget) {
  const GhostColumns* const ghosts = matrix.get_ghosts();
  if (ghosts == nullptr) return;
  std::vector<PendingInbox> pending;
  pending.reserve(weights.size());
  for (size_t layer = 0; layer < weights.size(); ++layer)
    pending.push_back(ghosts->send_ranges({layer}, [&](auto terms) { return encode_snapshots(terms); }));
  for (size_t layer = 0; layer < weights.size(); ++layer) {
    const std::span<int16_t> operands =
        ghost_snapshots_.emplace_back(context.budget, ghosts->get_ghost_count(layer) * kSnapshotCount);
    ghosts->receive_ranges({layer}, std::move(pending[layer]), [&](std::string_view bytes, size_t first, size_t count) {
      decode_snapshots(bytes, operands.subspan(first * kSnapshotCount, count * kSnapshotCount));
    });
  }
}

std::string SnapshotProduct::encode_snapshots(std::span<const uint32_t> terms) const {
  std::vector<Value> residuals(kSnapshotCount * terms.size());
  run_vectorized(instruction_set_, [&] {
    constexpr size_t kDistance = 16;
    for (size_t index = 0; index < terms.size(); ++index) {
      prefetch_into_l2(snapshots_ + terms[std::min(index + kDistance, terms.size() - 1)] * kSnapshotCount);
      const Operands operands = round_snapshots(snapshots_ + terms[index] * kSnapshotCount, rounding_);
      for (size_t snapshot = 0; snapshot < kSnapshotCount; ++snapshot) {
        residuals[snapshot * terms.size() + index] =
            static_cast<Value>(operands[snapshot] - predict_snapshot(operands.data(), snapshot));
      }
    }
  });
  std::string bytes;
  for (size_t snapshot = 0; snapshot < snapshot_count_; ++snapshot)
    append_operands(instruction_set_, {&residuals[snapshot * terms.size()], terms.size()}, bytes);
  return bytes;
}

void SnapshotProduct::decode_snapshots(std::string_view bytes, std::span<int16_t> narrow_operands) {
  const size_t count = narrow_operands.size() / kSnapshotCount;
  std::vector<Value> residuals(narrow_operands.size());
  ByteReader reader(bytes);
  for (size_t snapshot = 0; snapshot < snapshot_count_; ++snapshot)
    read_operands(instruction_set_, reader, {&residuals[snapshot * count], count});
  std::vector<std::pair<int16_t*, Operands>> wide_ghosts;
  for (size_t index = 0; index < count; ++index) {
    Operands operands{};
    int16_t* const narrow = &narrow_operands[index * kSnapshotCount];
    bool fits = true;
    for (size_t snapshot = 0; snapshot < snapshot_count_; ++snapshot) {
      operands[snapshot] =
          static_cast<Value>(residuals[snapshot * count + index] + predict_snapshot(operands.data(), snapshot));
      narrow[snapshot] = static_cast<int16_t>(operands[snapshot]);
      fits &= narrow[snapshot] == operands[snapshot];
    }
    if (!fits || narrow[0] == kWideMarker) wide_ghosts.emplace_back(narrow, operands);
  }
  const std::scoped_lock lock(wide_operand_mutex_);
  for (const auto& [narrow, operands] : wide_ghosts) {
    const size_t index = wide_operands_.size();
    wide_operands_.push_back(operands);
    narrow[0] = kWideMarker;
    std::memcpy(narrow + 1, &index, sizeof(index));
  }
}

}  // namespace paulimesh::matrix
