#pragma once

#include "accuracy/cumulants/fermions/fermion_kernels.h"
#include "accuracy/cumulants/fermions/lane_kernel.h"
#include "base/flat_map.h"

namespace paulimesh::cumulants::fermions::PAULIMESH_TARGET {

// `kWidth` is that of the ModeHashes.
template <size_t kWidth>
class MomentEvaluator final : public StringEvaluator {
 public:
  explicit MomentEvaluator(const EvaluationContext& context)
      : context_(context),
        program_indices_(context.budget),
        pair_hashes_(context.budget),
        slots_(context.budget),
        patterns_(context.budget),
        buckets_(context.budget),
        pair_rows_(context.budget),
        quartet_rows_(context.budget),
        jobs_(context.budget),
        is_in_string_(context.budget) {
    pair_hashes_.assign_zeros(kWidth / (kMaxTableGroupOrder / 2) * kPairCount);
    is_in_string_.assign_zeros(context.period.hops.size());
  }

  Lanes evaluate_string(std::span<const Mode> modes) override {
    if (!modes.empty() && std::ranges::equal(modes, std::span(branched_modes_).first(branched_length_)))
      return convert_lanes(branched_value_);
    return average_images(modes, kMaxEvaluatedLength,
                          [&](std::span<const Mode> image, float factor) { add_moment(image, factor); });
  }

  Lanes evaluate_branches(std::span<const Mode> modes) override {
    branched_length_ = 0;
    branched_value_ = {};
    const Lanes sum = average_images(modes, kMaxEvaluatedLength + 2, [&](std::span<const Mode> image, float factor) {
      add_branch_moments(image, factor);
    });
    if (modes.size() <= branched_modes_.size())
      branched_length_ = std::ranges::copy(modes, branched_modes_.begin()).out - branched_modes_.begin();
    return sum;
  }

  // Two more modes triple the work of a moment, and most quartic gates on a string's modes add one moment.
  [[nodiscard]] uint64_t estimate_work(std::span<const Mode> modes, bool has_branches) const override {
    static constexpr std::array<uint64_t, 8> kMomentWorks{0, 130, 160, 250, 500, 1300, 3500, 10'000};
    if (modes.size() > kMaxEvaluatedLength) return 0;
    uint64_t gate_count = 0;
    for (const Mode mode : modes.first(has_branches ? modes.size() : 0))
      gate_count += context_.period.interactions[mode].size();
    return context_.symmetry.coset_representatives.size() * kMomentWorks.at(modes.size() / 2) *
           (1 + gate_count * 3 / 4);
  }

 private:
  static constexpr size_t kPartCount = kWidth / kRealsPerVector;
  static constexpr size_t kMaxJobCount = 16;
  using ModeArray = std::array<Mode, kMaxEvaluatedLength + 2>;

  static constexpr size_t kPairCount = get_position_pair(0, kMaxPositionCount);

  // The hashes of a pair under 8 elements.
  using HalfHashes = std::array<Words, kMaxTableGroupOrder / 2 / kRealsPerVector>;
  // A program whose keys have been computed.
  struct Job {
    const PartitionProgram* program;
    uint32_t first_search;
    uint32_t first_pair_row;
    uint32_t first_quartet_row;  // With `is_hop_sum`, those of the cumulants follow those of the hop sums.
    float factor;
    bool is_hop_sum;
  };

  template <typename Adder>
  Lanes average_images(std::span<const Mode> modes, size_t max_length, const Adder& add_image) {
    result_ = {};
    if (modes.size() > max_length || modes.size() % 2 != 0) return {};
    clear_jobs();
    const auto& elements = context_.symmetry.coset_representatives;
    const float factor = get_moment_sign(modes.size()) / static_cast<float>(elements.size());
    add_image(modes, factor);
    for (const ModePermutation& element : std::span(elements).subspan(1)) {
      ModeArray image;
      uint32_t sign = element.negates_observable ? 1 : 0;
      for (size_t position = 0; position < modes.size(); ++position) {
        image[position] = element.images[modes[position]];
        sign ^= element.is_negated[modes[position]];
      }
      add_image(std::span(image).first(modes.size()), sign != 0 ? -factor : factor);
    }
    run_jobs();
    return convert_lanes(result_);
  }

  // Writes `modes` to modes_, sorted by class, and multiplies `factor` by the sign of that permutation.
  // Returns false if their charge is not 0.
  bool sort_by_class(std::span<const Mode> modes, ProgramShape& shape, float& factor) {
    const uint8_t* classes = context_.symmetry.mode_classes.data();
    // Byte c of `offsets` counts the modes of the classes below c.
    uint64_t offsets = 0;
    uint64_t charge = 0;
    size_t exchange_count = 0;
    for (size_t position = 0; position < modes.size(); ++position) {
      const size_t mode_class = classes[modes[position]];
      exchange_count += position - (offsets >> 8 * (mode_class + 1) & 255);
      offsets += uint64_t{0x0101010100} << 8 * mode_class;
      charge ^= context_.symmetry.class_charges[mode_class];
    }
    shape.class_counts = std::bit_cast<decltype(shape.class_counts)>(static_cast<uint32_t>(offsets >> 8) -
                                                                     static_cast<uint32_t>(offsets));
    for (const Mode mode : modes) {
      modes_[offsets >> 8 * classes[mode] & 255] = mode;
      offsets += uint64_t{1} << 8 * classes[mode];
    }
    if (exchange_count % 2 != 0) factor = -factor;
    return charge == 0;
  }

  const PartitionProgram& find_program(const ProgramShape& shape) {
    return *programs_[program_indices_.find_or_add(shape, [&] {
      programs_.push_back(&context_.programs.get_program(shape));
      return static_cast<uint32_t>(programs_.size() - 1);
    })];
  }

  // Sets pair_hashes_ for the positions from `begin` to `end` of modes_, each with all earlier ones.
  //
  // The bits that an index ignores hold one flag for each position: for a mode's own, that its image is negated, and
  // for an earlier one, that their images are inverted. So a quartet's sign is the parity of the flags of its positions
  // in the exclusive or of its hashes.
  void hash_pairs(size_t begin, size_t end) {
    static_assert(kMaxPositionCount <= BlockIndex::kIgnoredBitCount);
    HalfHashes* output = &pair_hashes_[get_position_pair(0, begin)];
    for (size_t second = begin; second < end; ++second) {
      const int64_t* hashes = context_.hashes.get_hashes(modes_[second]);
      std::array<Words, kPartCount> right;
      std::array<Words, kPartCount> flags;
#pragma GCC unroll 8
      for (size_t part = 0; part < kPartCount; ++part) {
        right[part] = load_value<Words>(hashes + part * kRealsPerVector);
        flags[part] = (right[part] & 1) << second;
      }
      Words flag = Words{} + 1;
      for (size_t first = 0; first < second; ++first, flag += flag) {
#pragma GCC unroll 8
        for (size_t part = 0; part < kPartCount; ++part)
          flags[part] = Reals(right[part]) < Reals(mode_hashes_[first][part]) ? flags[part] | flag : flags[part];
      }
#pragma GCC unroll 8
      for (size_t part = 0; part < kPartCount; ++part) {
        right[part] = (right[part] & ~uint64_t{0} << BlockIndex::kIgnoredBitCount) | flags[part];
        mode_hashes_[second][part] = right[part];
      }
      for (size_t first = 0; first < second; ++first, ++output) {
#pragma GCC unroll 8
        for (size_t part = 0; part < kPartCount; ++part)
          output[part / output->size() * kPairCount][part % output->size()] = mode_hashes_[first][part] ^ right[part];
      }
    }
  }

  // Returns one vector of the keys of the quartets of `program`, from `first` on.
  PAULIMESH_INLINE static Words compute_quartet_keys(const HalfHashes* pair_hashes,
                                                     const std::array<uint16_t, 2>* quartets, const uint16_t* masks,
                                                     size_t first) {
    const Words hashes = compute_keys<kWidth>(0, [pair_hashes, quartets = quartets + first](
                                                     size_t quartet, size_t part) PAULIMESH_INLINE_LAMBDA {
      const uint64_t indices = load_indices<uint64_t>(quartets + quartet / 2 * 2);
      const auto load_pair = [&](size_t pair) {
        constexpr size_t kIndexBytes = sizeof(HalfHashes) / PartitionProgram::kSlotScale;
        constexpr size_t kHalfPartCount = sizeof(HalfHashes) / kVectorBytes;
        return load_value<Words>(reinterpret_cast<const std::byte*>(pair_hashes + part / kHalfPartCount * kPairCount) +
                                 part % kHalfPartCount * kVectorBytes +
                                 get_index(indices, quartet % 2 * 2 + pair) * kIndexBytes);
      };
      return load_pair(0) ^ load_pair(1);
    });
    Words flags = hashes & load_extended_words(masks + first);
#pragma GCC unroll 4
    for (int shift = 8; shift != 0; shift /= 2) flags ^= flags >> shift;
    return (hashes & ~uint64_t{1}) | (flags & 1);
  }

  // Jobs run in this order, so a branch may read the slots of the last hop sum unless another string lies between them.
  void add_job(const ProgramShape& shape, float factor) {
    if (jobs_.size() == kMaxJobCount) run_jobs();
    const CumulantTables& tables = context_.tables;
    const PartitionProgram& program = find_program(shape);
    const bool is_hop_sum = shape.result == ProgramShape::Result::kHopSum;
    const size_t count = program.quartet_count;
    // Searches are completed in whole vectors.
    const size_t padded_count = get_padded_count(count);
    jobs_.push_back({&program, static_cast<uint32_t>(patterns_.size()), static_cast<uint32_t>(pair_rows_.size()),
                     static_cast<uint32_t>(quartet_rows_.size()), factor, is_hop_sum});
    const Searches searches{patterns_.reserve_tail(padded_count), buckets_.reserve_tail(padded_count)};
    begin_searches(is_hop_sum ? tables.hop_sum_index : tables.quartet_index, count, searches,
                   [hashes = pair_hashes_.data(), quartets = program.quartets.data(),
                    masks = program.quartet_masks.data()](size_t first)
                       PAULIMESH_INLINE_LAMBDA { return compute_quartet_keys(hashes, quartets, masks, first); });
    patterns_.set_end(searches.patterns + padded_count);
    buckets_.set_end(searches.buckets + padded_count);
    const size_t row_count = is_hop_sum ? 2 * padded_count : padded_count;
    quartet_rows_.set_end(quartet_rows_.reserve_tail(row_count) + row_count);
    uint32_t* row = pair_rows_.reserve_tail(program.pairs.size());
    const SignedRow* pair_rows = tables.pair_index.get_rows();
    for (const auto [first, second] : program.pairs) {
      // A cache line has pairs with the same first mode, and a program has few different second positions.
      *row = tables.pair_index.find_position(modes_[second], modes_[first]);
      prefetch_address(pair_rows + *row++);
    }
    pair_rows_.set_end(row);
  }

  static size_t get_padded_count(size_t count) {
    return (count + kRealsPerVector - 1) / kRealsPerVector * kRealsPerVector;
  }

  [[nodiscard]] std::span<QuartetRow> get_hop_sum_rows(const Job& job) const {
    return {&quartet_rows_[job.first_quartet_row], job.program->quartet_count};
  }

  [[nodiscard]] std::span<QuartetRow> get_cumulant_rows(const Job& job) const {
    const size_t count = job.program->quartet_count;
    return {&quartet_rows_[job.first_quartet_row + (job.is_hop_sum ? get_padded_count(count) : 0)], count};
  }

  [[nodiscard]] std::span<SignedRow> get_pair_rows(const Job& job) const {
    return {&pair_rows_[job.first_pair_row], job.program->pairs.size()};
  }

  void find_pair_rows(const Job& job) {
    const CumulantTables& tables = context_.tables;
    const SignedRow* rows = tables.pair_index.get_rows();
    const Lanes* cumulants = tables.pair_cumulants.data();
    for (SignedRow& row : get_pair_rows(job)) {
      row = rows[row] ^ 1;
      prefetch_address(cumulants + row / 2);
    }
    if (job.is_hop_sum)
      prefetch_each(get_pair_rows(job), [sums = tables.pair_hop_sums.data()](SignedRow row) { return sums + row / 2; });
  }

  void find_quartet_rows(const Job& job) {
    const CumulantTables& tables = context_.tables;
    const Searches searches{&patterns_[job.first_search], &buckets_[job.first_search]};
    const BlockIndex& index = job.is_hop_sum ? tables.hop_sum_index : tables.quartet_index;
    const std::span<QuartetRow> cumulant_rows = get_cumulant_rows(job);
    const std::span<QuartetRow> hop_sum_rows = get_hop_sum_rows(job);
    const bool is_hop_sum = job.is_hop_sum;
    const uint64_t stored_row_end = 2 * tables.quartet_cumulants.size();
    const auto store_rows = [&](size_t first) PAULIMESH_INLINE_LAMBDA {
      Words rows = find_rows(index, searches, first);
      if (is_hop_sum) {
        store_value(hop_sum_rows.data() + first, QuartetRow::convert_rows(rows));
        // A row of the hop sums has cumulants only if it is below the number of those.
        rows &= -((rows - stored_row_end) >> 63) | 1;
      }
      store_value(cumulant_rows.data() + first, QuartetRow::convert_rows(rows));
    };
    const HalfLanes* cumulants = tables.quartet_cumulants.data();
    const HalfLanes* hop_sums = tables.quartet_hop_sums.data();
    compute_and_prefetch(cumulant_rows.size(), store_rows, [&](size_t quartet) PAULIMESH_INLINE_LAMBDA {
      prefetch_address(cumulant_rows[quartet].get_values(cumulants));
      if (is_hop_sum) prefetch_address(hop_sum_rows[quartet].get_values(hop_sums));
    });
  }

  void run_job(const Job& job) {
    const CumulantTables& tables = context_.tables;
    const PartitionProgram& program = *job.program;
    if (program.end_slot > slots_.size()) [[unlikely]]
      add_slots(program.end_slot);
    const std::span<const SignedRow> pair_rows = get_pair_rows(job);
    LaneVectors* slot = load_pairs(tables.pair_cumulants.data(), pair_rows, &slots_[program.first_slot]);
    slot = load_quartets(tables.quartet_cumulants.data(), get_cumulant_rows(job), slot);
    if (job.is_hop_sum) {
      slot = load_pairs(tables.pair_hop_sums.data(), pair_rows, slot);
      slot = load_quartets(tables.quartet_hop_sums.data(), get_hop_sum_rows(job), slot);
    }
    run_steps(program, slots_.data(), slot);
    add_scaled_lanes(slots_[program.result_slot], job.factor, result_);
    if (!job.is_hop_sum) return;
    add_scaled_lanes(slots_[program.moment_slot], job.factor, branched_value_);
    if (program.quartet_count == 1) {
      // Strings of 4 modes may have large coefficients, so their hop sums need more than 11 bits.
      LaneVectors remainder;
      load_quartets(tables.hop_sum_remainders.data(), get_cumulant_rows(job), &remainder);
      add_scaled_lanes(remainder, job.factor / CumulantTables::kRemainderScale, result_);
    }
  }

  void add_slots(size_t slot_count) {
    const size_t added_count = slot_count - slots_.size();
    slots_.set_end(std::fill_n(slots_.reserve_tail(added_count), added_count, LaneVectors{}));
    for (size_t slot = 0; slot < PartitionProgram::kConstants.size(); ++slot)
      slots_[slot].parts.fill(Floats{} + PartitionProgram::kConstants[slot]);
  }

  void run_jobs() {
    for (const Job& job : jobs_) {
      find_pair_rows(job);
      find_quartet_rows(job);
    }
    for (const Job& job : jobs_) run_job(job);
    clear_jobs();
  }

  void clear_jobs() {
    jobs_.clear();
    patterns_.clear();
    buckets_.clear();
    pair_rows_.clear();
    quartet_rows_.clear();
  }

  void add_moment(std::span<const Mode> modes, float factor) {
    if (modes.empty()) {
      for (Floats& part : result_.parts) part += factor;
      return;
    }
    ProgramShape shape;
    if (!sort_by_class(modes, shape, factor)) return;
    if (modes.size() > 2) hash_pairs(0, modes.size());
    add_job(shape, factor);
  }

  [[nodiscard]] uint32_t count_present_targets(const Interaction& interaction) const {
    const auto& [first, second, third] = interaction.targets;
    return is_in_string_[first] + is_in_string_[second] + is_in_string_[third];
  }

  // Adds the branches that have the length of modes_, or two more modes.
  void add_shared_branches(size_t length, ProgramShape shape, float factor) {
    shape.result = ProgramShape::Result::kHopSum;
    hash_pairs(0, length);
    add_job(shape, factor);
    shape.result = ProgramShape::Result::kBranchMoment;
    for (size_t position = 0; length < kMaxEvaluatedLength && position < length; ++position) {
      for (const Interaction& interaction : context_.period.interactions[modes_[position]]) {
        if (count_present_targets(interaction) != 0) continue;
        shape.omitted_position = static_cast<uint8_t>(position);
        shape.added_classes = 0;
        for (size_t index = 0; index < interaction.targets.size(); ++index) {
          modes_[length + index] = interaction.targets[index];
          shape.added_classes |= context_.symmetry.mode_classes[interaction.targets[index]] << 2 * index;
        }
        hash_pairs(length, length + interaction.targets.size());
        add_job(shape, (position % 2 == 0 ? -factor : factor) * interaction.angle);
      }
    }
  }

  // Adds the branch in which the absent target of `interaction` replaces `mode` and the other two targets.
  void add_shorter_branch(std::span<const Mode> modes, Mode mode, const Interaction& interaction, float factor) {
    size_t absent = 0;
    while (is_in_string_[interaction.targets[absent]] != 0) ++absent;
    const std::array removed{mode, interaction.targets[(absent + 1) % 3], interaction.targets[(absent + 2) % 3]};
    if (mode > removed[1] || mode > removed[2]) return;
    ModeArray branch{interaction.targets[absent]};
    std::array<size_t, 3> positions{};
    size_t length = 1;
    for (size_t position = 0; position < modes.size(); ++position) {
      const size_t index = std::ranges::find(removed, modes[position]) - removed.begin();
      if (index < removed.size()) {
        positions[index] = position;
      } else {
        branch[length++] = modes[position];
      }
    }
    // The permutation that moves `removed` to the front.
    const auto [first, second, third] = positions;
    const bool is_even =
        ((first + second + third) % 2 != 0) != ((first > second) != ((first > third) != (second > third)));
    add_moment(std::span(branch).first(length), (is_even ? factor : -factor) * interaction.angle);
  }

  void add_branch_moments(std::span<const Mode> modes, float factor) {
    ProgramShape shape;
    if (modes.empty() || !sort_by_class(modes, shape, factor)) return;
    const ModeArray storage = modes_;
    const std::span<const Mode> sorted(storage.data(), modes.size());
    for (const Mode mode : sorted) is_in_string_[mode] = 1;
    if (sorted.size() <= kMaxEvaluatedLength) add_shared_branches(sorted.size(), shape, factor);
    for (const Mode mode : sorted) {
      for (const Interaction& interaction : context_.period.interactions[mode]) {
        if (count_present_targets(interaction) == 2) add_shorter_branch(sorted, mode, interaction, factor);
      }
    }
    for (const Mode mode : sorted) is_in_string_[mode] = 0;
  }

  EvaluationContext context_;
  FlatMap<ProgramShape> program_indices_;
  std::vector<const PartitionProgram*> programs_;
  ModeArray modes_{};
  alignas(kCacheLineBytes) std::array<std::array<Words, kPartCount>, kMaxPositionCount> mode_hashes_{};  // By position.
  Buffer<HalfHashes> pair_hashes_;  // By half of the group, and then by get_position_pair.
  Buffer<LaneVectors> slots_;
  Buffer<uint64_t> patterns_;  // With buckets_, the Searches of the quartets of jobs_.
  Buffer<BlockIndex::Position> buckets_;
  Buffer<SignedRow> pair_rows_;  // Until find_pair_rows, the positions of the reversed pairs in their index.
  Buffer<QuartetRow> quartet_rows_;
  Buffer<Job> jobs_;
  Buffer<uint8_t> is_in_string_;  // By mode. All 0 between calls.
  LaneVectors result_{};
  // evaluate_branches also computes the value of its string, with the bits of evaluate_string.
  LaneVectors branched_value_{};
  ModeArray branched_modes_{};
  size_t branched_length_ = 0;
};

}  // namespace paulimesh::cumulants::fermions::PAULIMESH_TARGET
