#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "circuit/job_file/json_field.h"
#include "circuit/model/model.h"

namespace paulimesh {

// Reads the optional members of a quantity or correlator, and lists those that are present in its default name.
class QuantityArguments {
 public:
  explicit QuantityArguments(const JsonField& field) : field_(&field) {}

  // Returns both spins without the member "spin".
  std::span<const Spin> read_spins();
  Pauli read_axis();
  bool read_connected();
  void append_argument(std::string argument) { arguments_.push_back(std::move(argument)); }

  // `site_argument` comes first, unless it is empty.
  [[nodiscard]] std::string format_name(std::string_view quantity, std::string site_argument) const;

 private:
  const JsonField* field_;
  std::vector<std::string> arguments_;
};

}  // namespace paulimesh
