#include "engine/state/result_codec.h"

#include <fmt/format.h>

#include <array>

#include "base/base64.h"
#include "base/bytes.h"

// An encoded result has these parts. An array is a 4-byte count and its elements; a varint has seven bits in each byte.
//
// 1. The version, in 4 bytes.
// 2. The steps: an array of 48-byte records with the term count, four norms and the layer.
// 3. Values, gradients, corrections, estimates, errors and gradient errors: each a varint row count, and an array of
//    doubles for each row.
// 4. The other fields: a varint length and a JSON object. From arithmetic 5 on, its `error_scales` has the sums for the
//    unseen error. They are optional, so the version is the same. The squared norms of the steps are those of the
//    operator times `norm_scale`, by default 1. The run state's optional `pending_position_errors` has the unseen
//    error's sums for later repetitions, and from arithmetic 6 on `pending_position_variances` has their sampling
//    variances. With a term budget, the JSON has `budget_steps`, and `loss_scales` for the error bars. Under the layer
//    rule it has `rule_norm_changes`, and with the corrections of a cutoff `sampled_values`.
// 5. Only for a correlator: its real and its imaginary parts, as in 3, with a row for each probe and state. The JSON's
//    `correlator` then has `source_norm`, `probe_norm` and `state_purities`.

namespace paulimesh {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr uint64_t kMaxUnpackedBytes = 256 << 10;
static_assert(sizeof(StepRecord) == 48, "the format stores a StepRecord's bytes; raise kFormatVersion");

// Every field that is neither one of these nor `steps` is stored as JSON.
template <typename Result>
auto list_matrices(Result& result) {
  auto& estimates = result.refinement.error_estimates;
  return std::array{&result.values,       &result.gradients, &result.corrections,
                    &estimates.estimates, &estimates.errors, &estimates.gradient_errors};
}

// These follow the JSON, for a correlator alone.
template <typename Result>
auto list_correlator_matrices(Result& result) {
  return std::array{&result.correlator.values, &result.correlator.imaginary_values};
}

using ResultMatrix = std::vector<std::vector<double>>;

uint64_t count_matrix_bytes(const ResultMatrix& matrix) {
  uint64_t byte_count = 0;
  for (const std::vector<double>& row : matrix) byte_count += sizeof(std::vector<double>) + row.size() * sizeof(double);
  return byte_count;
}

// Leaves `matrix` empty.
void move_matrix_to_bytes(std::string& bytes, ResultMatrix& matrix) {
  append_varint(bytes, matrix.size());
  for (const std::vector<double>& row : std::exchange(matrix, {})) append_array(bytes, row);
}

void read_result_matrix(ByteReader& reader, ResultMatrix& matrix) {
  for (uint64_t row_count = reader.read_varint(); row_count > 0; --row_count)
    matrix.push_back(reader.read_array<double>());
}

}  // namespace

uint64_t count_result_bytes(const RunResult& result) {
  const ErrorScales& scales = result.error_scales;
  uint64_t byte_count =
      result.steps.size() * sizeof(StepRecord) + (scales.truncated_l2.size() + scales.effective_l1.size() +
                                                  scales.residual_l1.size() + scales.position_errors.size()) *
                                                     sizeof(double);
  byte_count +=
      result.budget_steps.size() * sizeof(BudgetStepRecord) + result.rule_norm_changes.size() * sizeof(double);
  for (const std::vector<LossScale>& row : result.loss_scales) byte_count += row.size() * sizeof(LossScale);
  for (const std::vector<SampledValue>& row : result.sampled_values) byte_count += row.size() * sizeof(SampledValue);
  for (const auto* matrix : list_matrices(result)) byte_count += count_matrix_bytes(*matrix);
  for (const auto* matrix : list_correlator_matrices(result)) byte_count += count_matrix_bytes(*matrix);
  return byte_count;
}

std::string encode_run_result(RunResult result) {
  constexpr size_t kTrailerBytes = 1024;
  std::string bytes;
  bytes.reserve(count_result_bytes(result) + kTrailerBytes);
  append_value(bytes, kFormatVersion);
  append_array(bytes, std::exchange(result.steps, {}));
  for (auto* matrix : list_matrices(result)) move_matrix_to_bytes(bytes, *matrix);
  std::string correlator_bytes;
  if (!result.correlator.values.empty()) {
    for (auto* matrix : list_correlator_matrices(result)) move_matrix_to_bytes(correlator_bytes, *matrix);
  }
  const std::string other_fields = nlohmann::json(result).dump();
  append_varint(bytes, other_fields.size());
  bytes += other_fields;
  bytes += correlator_bytes;
  return bytes;
}

RunResult decode_run_result(std::string_view bytes) {
  ByteReader reader(bytes);
  if (const auto version = reader.read_value<uint32_t>(); version != kFormatVersion) {
    throw std::runtime_error(fmt::format("a run's result has format version {}; expected {}", version, kFormatVersion));
  }
  RunResult lists;
  lists.steps = reader.read_array<StepRecord>();
  for (auto* matrix : list_matrices(lists)) read_result_matrix(reader, *matrix);
  RunResult result = nlohmann::json::parse(reader.read_bytes(reader.read_varint()));
  result.steps = std::move(lists.steps);
  const auto sources = list_matrices(lists);
  for (size_t index = 0; index < sources.size(); ++index) list_matrices(result).at(index)->swap(*sources.at(index));
  if (reader.is_at_end()) return result;
  for (auto* matrix : list_correlator_matrices(result)) read_result_matrix(reader, *matrix);
  return result;
}

nlohmann::json pack_run_result(const RunResult& result) {
  if (count_result_bytes(result) <= kMaxUnpackedBytes) return result;
  return convert_to_base64(encode_run_result(result));
}

RunResult unpack_run_result(const nlohmann::json& packed) {
  if (!packed.is_string()) return packed;
  return decode_run_result(convert_from_base64(packed.get_ref<const std::string&>()));
}

}  // namespace paulimesh
