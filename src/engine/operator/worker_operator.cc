#include "engine/operator/worker_operator.h"

#include "compiler/streamed_orbits.h"
#include "engine/orbits/string_mapper.h"
#include "engine/state/schedule.h"
#include "engine/terms/term_record.h"

namespace paulimesh {
namespace {

// A backward pass cannot undo TangentRaise::kAdditive, whose remainders create many terms at a small cutoff. The mean
// over an orbit's members makes every raise irreversible. `truncation` is scaled.
TangentRaise choose_forward_raise(const Program& program, const Truncation& truncation) {
  constexpr double kMaxReversibleCutoff = 0x1p-24;
  // A cutoff at the rounding error loses nothing.
  if (!has_backward_passes(program) || clears_residues(truncation)) return TangentRaise::kNone;
  const bool is_reversible = truncation.cutoff < kMaxReversibleCutoff && !has_streamed_orbits(program);
  return is_reversible ? TangentRaise::kReversible : TangentRaise::kAdditive;
}

}  // namespace

WorkerOperator::WorkerOperator(const Program& program, const EngineOptions& options, double scale,
                               ExecutionContext& execution_context)
    : algebra(program.initial_basis->algebra),
      format(static_cast<uint32_t>(program.initial_basis->modes.size()), algebra),
      layout{.has_gradient = program.gradient},
      index_ceiling(options.index_ceiling),
      truncation{program.truncation.cutoff * scale, program.truncation.branch_cutoff * scale,
                 program.truncation.limits},
      kernels(make_kernels(options.instruction_set, format, layout)),
      orbits(program.round_path == RoundPath::kOrbitRounds || has_streamed_orbits(program)
                 ? std::make_unique<OrbitMap>(program.symmetry, algebra, format.get_mode_count())
                 : nullptr),
      context(execution_context),
      round_path_(program.round_path),
      has_exact_tangents_(has_forward_mode_gradient(program)),
      forward_raise_(choose_forward_raise(program, truncation)) {
  clear_terms();
  set_thread_count(options.thread_count);
}

void WorkerOperator::clear_terms() {
  table.reset();
  table = std::make_unique<TermTable>(format, layout, truncation.branch_cutoff, index_ceiling, context.budget,
                                      context.pool);
  if (orbits && orbits->get_order() > 1) table->get_store().enable_orbit_codes();
  if (round_path_ == RoundPath::kOrbitRounds) table->get_store().separate_columns();
}

void WorkerOperator::set_thread_count(uint32_t thread_count) {
  context.pool.set_thread_count(thread_count);
  table->add_cursors();
  while (workspaces.size() < context.pool.get_thread_count()) {
    const auto thread_index = static_cast<uint32_t>(workspaces.size());
    workspaces.emplace_back(context.budget).thread_index = thread_index;
    workspaces.back().cancelled = context.pool.get_cancellation_flag();
  }
}

uint64_t WorkerOperator::store_records(std::string_view records, uint32_t thread_index) {
  const RecordCodec codec(format, layout.get_column_count());
  std::optional<StringMapper> mapper;
  if (orbits && orbits->get_order() > 1) mapper.emplace(*orbits);
  ModeList& modes = workspaces[thread_index].modes;
  uint64_t count = 0;
  codec.visit_records(records, [&](const PackedKey& key, const double* columns) {
    const TermId id = table->store_term(key, columns, thread_index);
    ++count;
    if (!mapper) return;
    format.unpack_modes(key, modes);
    *table->get_store().get_orbit_code(id) = mapper->find_orbit_code(modes);
  });
  return count;
}

size_t WorkerOperator::label_block(TermId block, TermId* ids, Label* labels, uint32_t thread_index) {
  size_t count = 0;
  table->get_store().visit_block(block, [&](TermId id) { ids[count++] = id; });
  kernels->hash_terms(*table, context.ownership->get_labels(), {ids, count}, labels, workspaces[thread_index]);
  return count;
}

std::vector<uint64_t> WorkerOperator::count_partition_terms(bool counts_orbits) {
  const PartitionMap& map = context.ownership->get_map();
  std::vector<std::vector<uint64_t>> thread_counts(context.pool.get_thread_count());
  table->visit_blocks([&](TermId block, uint32_t thread_index) {
    std::array<TermId, kBlockSize> ids;
    std::array<Label, kBlockSize> labels;
    thread_counts[thread_index].resize(map.owner_of_partition.size());
    const size_t count = label_block(block, ids.data(), labels.data(), thread_index);
    for (size_t index = 0; index < count; ++index) {
      const uint64_t string_count = count_strings(ids[index]);
      thread_counts[thread_index][map.partition_of_label[labels[index]]] +=
          counts_orbits ? string_count : std::min<uint64_t>(string_count, 1);
    }
  });
  std::vector<uint64_t> counts(map.owner_of_partition.size());
  for (const std::vector<uint64_t>& addends : thread_counts) {
    for (size_t partition = 0; partition < addends.size(); ++partition) counts[partition] += addends[partition];
  }
  return counts;
}

double WorkerOperator::get_scaling_cutoff(bool ends_step, bool is_backward) const {
  // Inverting a round cancels the terms that it created, and they would cost time in every round up to the step's end.
  // Until then, those with an adjoint stay; see ScalingContext::keeps_adjoints and journal/gradients.md.
  return ends_step || is_backward ? truncation.cutoff : kNoCutoff;
}

void WorkerOperator::scale_blocks(const ScalingContext& scaling) {
  table->visit_block_ranges([&](std::span<const TermId> blocks, uint32_t thread_index) {
    kernels->scale_blocks(scaling, blocks, workspaces[thread_index]);
  });
}

RoundContext WorkerOperator::make_round_context(const ScalingSpan& scaling_span, const RoundTable& round,
                                                bool is_backward) {
  return {.table = *table,
          .scaling_span = scaling_span,
          .round = round,
          .gates = {0, static_cast<uint32_t>(round.gates.size())},
          .max_later_strength = round.max_later_strength,
          .truncation = truncation,
          .clears_residues = clears_residues(truncation),
          .algebra = algebra,
          .is_backward = is_backward,
          .has_exact_tangents = has_exact_tangents_,
          .forward_raise = forward_raise_,
          .routing = nullptr,
          .weights = round.weight_basis != nullptr ? &get_weight_table(*round.weight_basis) : nullptr};
}

const WeightTable& WorkerOperator::get_weight_table(const Basis& basis) {
  if (&basis != weight_basis_) weight_table_.emplace(basis, truncation.limits, format);
  weight_basis_ = &basis;
  return *weight_table_;
}

}  // namespace paulimesh
