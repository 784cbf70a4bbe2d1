#include "accuracy/correction/reference_tables.h"

#include <algorithm>
#include <cmath>

#include "accuracy/correction/initial_reference.h"
#include "accuracy/correction/reference_evolution.h"
#include "accuracy/correction/string_values.h"
#include "base/charged_allocation.h"
#include "base/heap_meter.h"
#include "compiler/symmetry/mode_algebra.h"
#include "compiler/symmetry/symmetry_finder.h"

namespace paulimesh::correction {
namespace {

constexpr uint64_t kMaxByteCount = uint64_t{512} << 20;
constexpr uint64_t kMaxKeptByteCount = uint64_t{128} << 20;
// Of the evolution through the lags, which precedes the first step. That takes about 10 s for each initial state.
constexpr double kMaxEvolvedEntryCount = 0x1p29;

void permute_state(std::span<const SignedEntry> images, ReferenceState& state) {
  const ReferenceState previous = state;
  for (size_t entry = 0; entry < images.size(); ++entry)
    state[images[entry].entry] = images[entry].sign * previous[entry];
}

// Sets `parities` to the signatures that compute_initial_reference needs for each initial state.
std::unique_ptr<ReferenceModel> make_reference_model(const Program& program, const Basis& basis,
                                                     std::span<const CompiledGate* const> gates,
                                                     std::vector<ModeSignatures>& parities,
                                                     const std::atomic<bool>* cancelled) {
  const auto mode_count = static_cast<uint32_t>(basis.modes.size());
  std::vector<ModeSignatures> signatures;
  signatures.reserve(program.initial_states.size());
  // A prepared state has the mode groups of the all-zero state, joined by its own covariances.
  const bool is_prepared = !program.prepared_states.empty();
  const std::string zero_state(basis.get_qubit_count(), '0');
  for (const std::string& state : program.initial_states)
    signatures.push_back(compute_mode_signatures(basis, is_prepared ? zero_state : state));

  parities = signatures;
  for (size_t index = 0; index < program.prepared_states.size(); ++index) {
    for (size_t mode = 0; mode < mode_count; ++mode)
      parities[index][mode] = program.prepared_states[index]->get_parities(basis.modes[mode]);
  }
  PauliString string;
  const auto has_covariance = [&](size_t state_index, Mode first, Mode second) {
    basis.multiply_modes(std::array{first, second}, string);
    return is_prepared && program.prepared_states[state_index]->get_expectation(string) != 0;
  };

  return basis.algebra == Algebra::kMajorana
             ? make_gaussian_model(gates, signatures, parities, has_covariance, cancelled)
             : make_block_model(gates, mode_count, program.observable.front().modes.front(), cancelled);
}

}  // namespace

std::unique_ptr<ReferenceTables> ReferenceTables::create_tables(const Program& program,
                                                                std::span<const GrowthStep> steps,
                                                                const std::atomic<bool>* cancelled,
                                                                MemoryBudget& budget) {
  if (std::ranges::any_of(steps, has_basis_change)) return nullptr;
  const Basis& basis = *steps.back().basis;
  const auto mode_count = static_cast<uint32_t>(basis.modes.size());
  std::unique_ptr<ReferenceTables> tables(new ReferenceTables(program.symmetry, steps, budget));
  Reservation model_reservation(budget);
  std::vector<const CompiledGate*> gates;
  std::vector<ModeSignatures> parities;
  charge_allocations(model_reservation, cancelled, [&] {
    gates = list_rotations(steps);
    tables->model_ = make_reference_model(program, basis, gates, parities, cancelled);
  });
  tables->find_frames(program);
  const FrameAction action = tables->frames_.size() == 1 ? FrameAction::kIdentity : FrameAction::kPermutation;
  tables->lag_grid_ =
      LagGrid(compute_rotation_rate(gates, mode_count), tables->is_periodic() ? action : FrameAction::kOther);
  tables->initial_states_.resize(program.initial_states.size());
  if (!tables->reserve_tables(program, gates.size())) return nullptr;
  const auto evaluator = make_charged_object<Evaluator>(budget, cancelled, basis, program);
  for (size_t index = 0; index < program.initial_states.size(); ++index) {
    check_cancellation(cancelled);
    tables->initial_states_[index] = compute_initial_reference(*tables->model_, *evaluator, index, parities[index]);
  }
  return tables;
}

void ReferenceTables::find_frames(const Program& program) {
  frames_ = {make_identity_permutation(model_->layouts.size())};
  if (steps_.data() != program.steps.data()) return;
  const std::optional<ModePermutation> frame = find_frame_permutation(program);
  if (!frame) return;
  if (*frame != frames_.front()) frame_entries_ = permute_entries(*frame, *model_);
  is_periodic_ = *frame == frames_.front() || !frame_entries_.empty();
  if (!is_periodic()) return;
  for (ModePermutation power = *frame; power != frames_.front(); power = compose_permutations(power, *frame)) {
    frames_.push_back(power);
  }
}

bool ReferenceTables::reserve_tables(const Program& program, size_t gate_count) {
  lags_ = lag_grid_.get_lags();
  const uint64_t repetition_count = program.steps.size() / steps_.size();
  lag_count_ = program.is_extendable ? kMaxLagCount : repetition_count;
  lags_.resize(lag_grid_.count_required_lanes(lag_count_));
  // A rotation changes the entries of two modes.
  const double entries_per_gate = 2.0 * model_->entry_count / static_cast<double>(model_->layouts.size());
  if (entries_per_gate * static_cast<double>(gate_count) * lags_.back() > kMaxEvolvedEntryCount) return false;
  uint64_t max_bytes = 0;
  uint64_t total_bytes = 0;
  for (const GrowthStep& step : steps_) {
    const uint64_t byte_count = count_table_bytes(step);
    max_bytes = std::max(max_bytes, byte_count);
    total_bytes += byte_count;
  }
  const bool keeps_all = is_periodic_ && repetition_count > 1 && total_bytes <= kMaxKeptByteCount;
  kept_steps_.resize(keeps_all ? steps_.size() : 1);
  table_bytes_ = keeps_all ? total_bytes : max_bytes;
  if (max_bytes + count_snapshot_bytes() > kMaxByteCount) return false;
  const uint64_t byte_count =
      table_bytes_ + count_snapshot_bytes() + initial_states_.size() * model_->entry_count * sizeof(double);
  try {
    reservation_.set_bytes(byte_count);
  } catch (const LimitExceeded& error) {
    throw HeapLimitExceeded(error, byte_count);  // Each worker holds all tables, so more workers do not help.
  }
  return true;
}

uint64_t ReferenceTables::count_table_bytes(const GrowthStep& step) const {
  const size_t stage_count = count_expanded_stages(*model_, *step.operations);
  const size_t table_count = stage_count + (stage_count < step.operations->size() ? 2 : 1);
  return initial_states_.size() * Table::get_stride(lags_.size()) * sizeof(float) *
         (table_count * model_->entry_count + stage_count * kMaxRoundGateCount);
}

// Counts the states that record_tables evolves, and the trajectory through the lags.
uint64_t ReferenceTables::count_snapshot_bytes() const {
  const size_t snapshot_count = steps_.size() == 1 ? 1 : std::bit_width(steps_.size()) + 1;
  return initial_states_.size() * (snapshot_count * lags_.size() + 1) * model_->entry_count * sizeof(double);
}

void ReferenceTables::compile_circuit(size_t step_index, const std::atomic<bool>* cancelled) {
  const std::vector<Operation>* operations = steps_[step_index].operations.get();
  if (operations == compiled_operations_) return;
  circuit_ = make_charged_object<StepCircuit>(budget_, cancelled, *model_, *operations);
  compiled_operations_ = operations;
}

void ReferenceTables::apply_steps(Snapshot& snapshot, size_t applied_count, ThreadPool& pool) {
  for (; snapshot.applied_count < applied_count; ++snapshot.applied_count) {
    compile_circuit(steps_.size() - 1 - snapshot.applied_count, pool.get_cancellation_flag());
    pool.run_tasks(snapshot.states.size(), [&](size_t index, uint32_t) {
      apply_circuit(*model_, *circuit_, snapshot.states[index], pool.get_cancellation_flag());
    });
  }
}

void ReferenceTables::build_first_snapshot(ThreadPool& pool) {
  Snapshot trajectory{0, initial_states_};
  std::vector<ReferenceState> states(trajectory.states.size() * lags_.size());
  for (size_t lane = 0, lag = 0; lane < lags_.size(); ++lane) {
    for (; lag < lags_[lane]; ++lag) {
      trajectory.applied_count = 0;
      apply_steps(trajectory, steps_.size(), pool);
      for (ReferenceState& state : trajectory.states) permute_state(frame_entries_, state);
    }
    for (size_t index = 0; index < trajectory.states.size(); ++index) {
      states[index * lags_.size() + lane] = trajectory.states[index];
    }
  }
  snapshots_.push_back({0, std::move(states)});
}

void ReferenceTables::select_step(uint64_t repetition, size_t step_index, ThreadPool& pool, TableCache* cache) {
  if (kept_steps_.size() == steps_.size()) {
    if (!tables_) load_repetition(pool, is_periodic_ ? cache : nullptr);
    selected_index_ = step_index;
  } else {
    tables_.reset();
    auto tables = std::make_shared<RepetitionTables>();
    tables->push_back(build_step(step_index, pool));
    tables_ = std::move(tables);
    kept_steps_.front() = {circuit_};
  }
  KeptStep& step = kept_steps_[selected_index_];
  const size_t frame_index = repetition % frames_.size();
  const ModePermutation& inverse_frame = frames_[(frames_.size() - frame_index) % frames_.size()];
  frame_map_ = make_image_map(inverse_frame, *model_);
  if (std::exchange(step.frame_index, frame_index) == frame_index) return;
  step.image_maps.resize(initial_states_.size());
  for (size_t index = 0; index < initial_states_.size(); ++index) {
    check_cancellation(pool.get_cancellation_flag());
    step.image_maps[index] = list_image_maps(symmetry_, frames_[frame_index], inverse_frame, *model_,
                                             get_tables(index).end_table, initial_states_[index]);
  }
}

double ReferenceTables::compute_initial_value(std::span<const Mode> modes, size_t state_index,
                                              ModeList& model_modes) const {
  struct DoubleEntry {
    double values;
  };
  model_modes.assign(modes.begin(), modes.end());
  DoubleEntry product{frame_map_.map_term(model_->algebra, model_modes)};
  const auto* table = reinterpret_cast<const DoubleEntry*>(initial_states_[state_index].data());
  if (model_->algebra == Algebra::kMajorana) {
    multiply_by_gaussian_value(table, model_->layouts.data(), model_modes, product);
  } else {
    multiply_by_block_value(table, model_->layouts.data(), model_modes, product);
  }
  return product.values;
}

bool ReferenceTables::is_exact_rotation(ModeList generator) const {
  frame_map_.map_term(model_->algebra, generator);
  return model_->find_entry(generator).has_value();
}

void ReferenceTables::load_repetition(ThreadPool& pool, TableCache* cache) {
  TableKey key{{}, model_->program_modes, model_->layouts, frames_, lags_, initial_states_};
  for (const GrowthStep& step : steps_) key.operations.push_back(*step.operations);
  if (cache != nullptr) tables_ = cache->find_tables(key);
  auto tables = std::make_shared<RepetitionTables>();
  for (size_t step_index = 0; step_index < steps_.size(); ++step_index) {
    if (!tables_) tables->push_back(build_step(step_index, pool));
    compile_circuit(step_index, pool.get_cancellation_flag());
    kept_steps_[step_index].circuit = circuit_;
  }
  reservation_.set_bytes(reservation_.get_bytes() - count_snapshot_bytes());
  if (tables_) return;
  tables_ = std::move(tables);
  if (cache != nullptr) cache->add_tables(std::move(key), tables_, table_bytes_);
}

// Steps are built in ascending order, so the snapshot of this one is not needed again.
std::vector<StepTables> ReferenceTables::build_step(size_t step_index, ThreadPool& pool) {
  if (snapshots_.empty()) build_first_snapshot(pool);
  const size_t applied_count = steps_.size() - 1 - step_index;
  while (snapshots_.back().applied_count > applied_count) snapshots_.pop_back();
  while (snapshots_.back().applied_count < applied_count) {
    Snapshot snapshot = snapshots_.back();
    apply_steps(snapshot, (snapshot.applied_count + applied_count + 1) / 2, pool);
    snapshots_.push_back(std::move(snapshot));
  }
  std::vector<ReferenceState> states = std::move(snapshots_.back().states);
  snapshots_.pop_back();
  compile_circuit(step_index, pool.get_cancellation_flag());
  std::vector<StepTables> tables;
  for (size_t first = 0; first < states.size(); first += lags_.size())
    tables.push_back(record_tables(*model_, *circuit_, std::span(states).subspan(first, lags_.size()), pool));
  return tables;
}

}  // namespace paulimesh::correction
