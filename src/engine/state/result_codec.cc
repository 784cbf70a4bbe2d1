#include "engine/state/result_codec.h"

#include <fmt/format.h>

#include <array>

#include "engine/support/base64.h"
#include "engine/support/bytes.h"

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

}  // namespace

uint64_t count_result_bytes(const RunResult& result) {
  const ErrorScales& scales = result.error_scales;
  uint64_t byte_count =
      result.steps.size() * sizeof(StepRecord) + (scales.truncated_l2.size() + scales.effective_l1.size() +
                                                  scales.residual_l1.size() + scales.position_errors.size()) *
                                                     sizeof(double);
  for (const auto* matrix : list_matrices(result)) {
    for (const std::vector<double>& row : *matrix)
      byte_count += sizeof(std::vector<double>) + row.size() * sizeof(double);
  }
  return byte_count;
}

std::string encode_run_result(RunResult result) {
  constexpr size_t kTrailerBytes = 1024;
  std::string bytes;
  bytes.reserve(count_result_bytes(result) + kTrailerBytes);
  append_value(bytes, kFormatVersion);
  append_array(bytes, std::exchange(result.steps, {}));
  for (auto* matrix : list_matrices(result)) {
    append_varint(bytes, matrix->size());
    for (const std::vector<double>& row : std::exchange(*matrix, {})) append_array(bytes, row);
  }
  const std::string other_fields = nlohmann::json(result).dump();
  append_varint(bytes, other_fields.size());
  bytes += other_fields;
  return bytes;
}

RunResult decode_run_result(std::string_view bytes) {
  ByteReader reader(bytes);
  if (const auto version = reader.read_value<uint32_t>(); version != kFormatVersion) {
    throw std::runtime_error(fmt::format("a run's result has format version {}; expected {}", version, kFormatVersion));
  }
  RunResult lists;
  lists.steps = reader.read_array<StepRecord>();
  for (auto* matrix : list_matrices(lists)) {
    for (uint64_t row_count = reader.read_varint(); row_count > 0; --row_count) {
      matrix->push_back(reader.read_array<double>());
    }
  }
  RunResult result = nlohmann::json::parse(reader.read_bytes(reader.read_varint()));
  result.steps = std::move(lists.steps);
  const auto sources = list_matrices(lists);
  for (size_t index = 0; index < sources.size(); ++index) list_matrices(result).at(index)->swap(*sources.at(index));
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
