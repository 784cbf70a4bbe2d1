#include "circuit/job_file/quantity_arguments.h"

#include <fmt/format.h>

namespace paulimesh {

std::span<const Spin> QuantityArguments::read_spins() {
  const auto member = field_->find_member("spin");
  if (!member) return kSpins;
  const std::string_view spin = member->get_keyword({"up", "down"});
  arguments_.push_back(fmt::format("spin={}", spin));
  return std::span(kSpins).subspan(spin == "up" ? 0 : 1, 1);
}

Pauli QuantityArguments::read_axis() {
  const auto member = field_->find_member("axis");
  if (!member) return Pauli::kZ;
  const std::string_view axis = member->get_keyword({"x", "y", "z"});
  arguments_.push_back(fmt::format("axis={}", axis));
  if (axis == "z") return Pauli::kZ;
  return axis == "x" ? Pauli::kX : Pauli::kY;
}

bool QuantityArguments::read_connected() {
  const auto member = field_->find_member("connected");
  if (!member || !member->get_boolean()) return false;
  arguments_.emplace_back("connected=true");
  return true;
}

std::string QuantityArguments::format_name(std::string_view quantity, std::string site_argument) const {
  std::vector<std::string> arguments = arguments_;
  if (!site_argument.empty()) arguments.insert(arguments.begin(), std::move(site_argument));
  return arguments.empty() ? std::string(quantity) : fmt::format("{}({})", quantity, fmt::join(arguments, ", "));
}

}  // namespace paulimesh
