#include "engine/transforms/branch_merger.h"

#include <atomic>
#include <optional>

#include "engine/state/truncation_rule.h"
#include "engine/terms/term_record.h"

namespace paulimesh {
namespace {

constexpr size_t kShardsPerThread = 16;
constexpr uint64_t kBytesPerTarget = 128;

}  // namespace

void WideSum::sum_over_workers(WorkerGroup& workers) {
  std::vector<uint64_t> words(kWideWordCount);
  split_into_words(static_cast<__int128_t>(units_), words.data());
  workers.sum_words(words);
  units_ = join_words(words.data());
}

BranchMerger::BranchMerger(WorkerOperator& state)
    : state_(state),
      shards_(kShardsPerThread * state.context.pool.get_thread_count()),
      reservation_(state.context.budget) {}

void BranchMerger::collect_branches(std::span<const RecordBatch> batches) {
  uint64_t record_count = 0;
  for (const RecordBatch& batch : batches) record_count += batch.count;
  if (record_count == 0) return;
  uint64_t target_count = 0;
  for (const Shard& shard : shards_) target_count += shard.targets.size();
  reservation_.set_bytes((target_count + record_count) * kBytesPerTarget);

  TermTable& table = *state_.table;
  std::atomic<uint64_t> stored_count = 0;
  table.ensure_index();
  while (!table.reserve_entries(record_count)) table.grow_index();
  const RecordCodec codec(state_.format, DampedColumns::count_record_columns(state_.layout));
  state_.context.pool.run_tasks(batches.size(), [&](size_t index, uint32_t thread_index) {
    std::pmr::monotonic_buffer_resource long_keys;
    std::optional<StringMapper> mapper;
    if (state_.orbits && state_.orbits->get_order() > 1) mapper.emplace(*state_.orbits);
    uint64_t batch_stored_count = 0;
    const std::string_view records = batches[index].records;
    const char* end = records.data() + records.size();
    for (const char* input = records.data(); input != end;) {
      PackedKey key;
      std::array<double, kMaxColumnCount> columns{};
      input = codec.read_record(input, end, key, columns.data(), long_keys);
      const DampedColumns branch = DampedColumns::read_columns(columns.data(), state_.layout);
      batch_stored_count += collect_branch(key, branch, mapper ? &*mapper : nullptr, thread_index) ? 1 : 0;
    }
    stored_count += batch_stored_count;
  });
  table.release_entries(record_count - stored_count);
}

bool BranchMerger::collect_branch(const PackedKey& key, DampedColumns branch, StringMapper* mapper,
                                  uint32_t thread_index) {
  TermTable& table = *state_.table;
  StepTotals& totals = state_.workspaces[thread_index].totals;
  const bool can_create = state_.orbits || creates_term(branch.get_magnitude(), state_.truncation);
  const uint64_t hash = state_.format.hash_key(key);
  Shard& shard = shards_[static_cast<uint32_t>(hash) % shards_.size()];
  const std::lock_guard lock(shard.mutex);
  TermId id = table.find_term(key, hash);
  const bool stores_term = id == kNoTerm && can_create;
  if (stores_term) {
    constexpr std::array<double, kMaxColumnCount> kZeroColumns{};
    id = table.store_term(key, kZeroColumns.data(), thread_index);
    table.get_index().insert_id(hash, id);
    if (!state_.orbits) ++totals.created_count;
    if (mapper != nullptr) {
      ModeList& modes = state_.workspaces[thread_index].modes;
      state_.format.unpack_modes(key, modes);
      *table.get_store().get_orbit_code(id) = mapper->find_orbit_code(modes);
    }
    shard.targets[id].is_new = true;
  }
  if (id != kNoTerm) {
    Target& target = shard.targets[id];
    if (can_create || !target.is_new) {
      target.sums.add_columns(branch);
      return stores_term;
    }
  }
  totals.drop_coefficient(branch.coefficient);
  state_.workspaces[thread_index].damped_norm -= convert_to_wide_fixed_point(branch.coefficient * branch.coefficient);
  return false;
}

void BranchMerger::add_sums_to_coefficients() {
  if (reservation_.get_bytes() == 0) return;
  TermTable& table = *state_.table;
  state_.context.pool.run_tasks(shards_.size(), [&](size_t index, uint32_t thread_index) {
    for (const auto& [id, target] : std::exchange(shards_[index].targets, {})) {
      double* columns = table.get_store().get_columns(id);
      double& coefficient = columns[kCoefficientColumn];
      const double previous = std::exchange(coefficient, coefficient + target.sums.coefficient.get_value());
      if (state_.layout.has_gradient) columns[kTangentColumn] += target.sums.tangent.get_value();
      account_damped_change(state_, state_.workspaces[thread_index], previous, coefficient, state_.get_orbit_size(id));
      table.update_magnitude_bucket(id);
    }
  });
}

}  // namespace paulimesh
