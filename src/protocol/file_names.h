#pragma once

// The parts of a file's name that tell the leader whether it can be a result or a kept operator.

#include <charconv>
#include <cstdint>
#include <optional>
#include <string_view>

namespace paulimesh {

// Precedes the extension of a checkpoint's files, unless its run ends or stops at that step.
inline constexpr std::string_view kIntermediateSaveSuffix = "-intermediate";
inline constexpr std::string_view kTermFileExtension = ".terms";
// Of a run's encoded result, which is only kept until it is in a batch or in the job's result.
inline constexpr std::string_view kRunResultExtension = ".result";

[[nodiscard]] inline bool is_intermediate_file(std::string_view name) {
  return name.ends_with(kRunResultExtension) || name.find(kIntermediateSaveSuffix) != std::string_view::npos;
}

// Returns the step of an intermediate save from the part of its name after AttemptPlan::file_prefix, which starts with
// "eEPOCH-sSTEP-".
[[nodiscard]] inline std::optional<uint64_t> parse_intermediate_step(std::string_view stem) {
  constexpr std::string_view kStepLabel = "-s";
  const size_t offset = stem.find(kStepLabel);
  if (offset == std::string_view::npos || stem.find(kIntermediateSaveSuffix) == std::string_view::npos)
    return std::nullopt;
  uint64_t step_index = 0;
  const auto result = std::from_chars(stem.data() + offset + kStepLabel.size(), stem.data() + stem.size(), step_index);
  return result.ec == std::errc() ? std::optional(step_index) : std::nullopt;
}

}  // namespace paulimesh
