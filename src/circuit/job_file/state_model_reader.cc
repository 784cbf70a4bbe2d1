#include "circuit/job_file/state_model_reader.h"

#include <fmt/format.h>

#include <string>
#include <vector>

namespace paulimesh {
namespace {

// Each of them reads the field `model` again.
constexpr size_t kMaxStateModelCount = 256;

}  // namespace

ModelDynamics StateModelReader::read_state_model(const JsonField& state, std::span<const std::string_view> own_keys,
                                                 std::string_view reset_key) {
  if (++model_count_ > kMaxStateModelCount)
    state.throw_error(fmt::format("at most {} states may have their own Hamiltonian", kMaxStateModelCount));
  std::vector<std::string> members;
  const auto append_member = [&](std::string_view key, const JsonField& value) {
    members.push_back(fmt::format("\"{}\":{}", key, value.format_json()));
  };
  for (const std::string_view key : own_keys) {
    if (const auto value = state.find_member(key)) append_member(key, *value);
  }
  root_.get_member("model").visit_members([&](std::string_view key, const JsonField& value) {
    const bool is_replaced = std::ranges::count(own_keys, key) != 0 && state.find_member(key);
    if (key != "occupations" && key != reset_key && !is_replaced) append_member(key, value);
  });
  if (!parameters_) {
    Job parameter_job;
    parameters_.emplace(root_, parameter_job);
  }
  const std::string location = state.format_location();
  const JsonDocument document(fmt::format("{{{}}}", fmt::join(members, ",")), location);
  return read_model(document.get_root(), *parameters_, options_);
}

}  // namespace paulimesh
