#include "engine/matrix/placement/placement_sample.h"

#include <algorithm>

#include "base/arithmetic.h"
#include "base/bytes.h"

namespace paulimesh::matrix {

double measure_crossing_share(const MatrixContext& context, const BranchTable& branches, const TermMap& map,
                              std::span<const std::span<const Mode>> sources) {
  std::vector<Label> gate_labels;
  gate_labels.reserve(branches.get_gates().size());
  for (const BranchTable::Gate& gate : branches.get_gates()) gate_labels.push_back(map.get_label(gate.generator));
  PerThread<uint64_t> branch_counts(context.pool);
  PerThread<uint64_t> crossing_counts(context.pool);
  constexpr size_t kMinSourceRangeSize = 256;
  context.pool.run_ranges(sources.size(), kMinSourceRangeSize, [&](size_t begin, size_t end, uint32_t thread_index) {
    BranchFinder finder(branches);
    for (const std::span<const Mode> modes : sources.subspan(begin, end - begin)) {
      const Label source_label = map.get_label(modes);
      const uint32_t owner = find_term_owner(map, context.hasher, modes);
      finder.hash_source(modes);
      for (const uint32_t gate : finder.list_gates(modes)) {
        const Label label = source_label ^ gate_labels[gate];
        const Fingerprint partner =
            map.needs_fingerprint(label) ? finder.locate_branch(gate).fingerprint : Fingerprint{};
        crossing_counts[thread_index] += map.get_owner(label, partner) == owner ? 0 : 1;
        ++branch_counts[thread_index];
      }
    }
  });
  return static_cast<double>(crossing_counts.compute_sum()) /
         static_cast<double>(std::max<uint64_t>(branch_counts.compute_sum(), 1));
}

void PlacementSample::encode_term(std::span<const Mode> modes, bool is_source, std::string& output) {
  append_varint(output, 2 * modes.size() + (is_source ? 1 : 0));
  for (const Mode mode : modes) append_value(output, mode);
}

std::string PlacementSample::encode_terms(const TermList& terms, double source_fraction, double leaf_fraction,
                                          uint64_t seed) {
  std::string bytes;
  const double phase = static_cast<double>(mix_bits(seed + 1) >> 11) * 0x1p-53;
  const auto append_terms = [&](size_t begin, size_t end, double fraction) {
    const double stride = std::max(1.0, 1 / fraction);
    for (size_t count = 0;; ++count) {
      const size_t index = begin + static_cast<size_t>((phase + static_cast<double>(count)) * stride);
      if (index >= end) return;
      encode_term(terms.get_modes(index), index < terms.source_count, bytes);
    }
  };
  append_terms(0, terms.source_count, source_fraction);
  append_terms(terms.source_count, terms.size(), leaf_fraction);
  return bytes;
}

PlacementSample::PlacementSample(const BranchTable& branches, std::string_view encoded_terms)
    : modes_(encoded_terms.size() / sizeof(Mode)), gate_shares_(branches.get_gates().size()) {
  BranchFinder finder(branches);
  Mode* end = modes_.data();
  size_t branch_count = 0;
  for (ByteReader reader(encoded_terms); !reader.is_at_end();) {
    const uint64_t header = reader.read_varint();
    const Mode* const begin = end;
    for (uint64_t index = 0; index < header / 2; ++index) *end++ = reader.read_value<Mode>();
    terms_.emplace_back(begin, header / 2);
    if (header % 2 == 0) continue;
    sources_.push_back(terms_.back());
    for (const uint32_t gate : finder.list_gates(terms_.back())) {
      ++gate_shares_[gate];
      ++branch_count;
    }
  }
  if (branch_count == 0) return;
  for (float& share : gate_shares_) share /= static_cast<float>(branch_count);
  branches_per_source_ = static_cast<double>(branch_count) / static_cast<double>(sources_.size());
}

float PlacementSample::compute_effective_gate_count() const {
  float square_sum = 0;
  for (const float share : gate_shares_) square_sum += share * share;
  return square_sum == 0 ? 0 : 1 / square_sum;
}

}  // namespace paulimesh::matrix
