#include "circuit/job_file/pauli_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "circuit/model/text.h"

namespace paulimesh {
namespace {

[[noreturn]] void throw_malformed_pauli(const JsonField& field) {
  field.throw_unexpected("letters X, Y or Z, each followed by a qubit index, such as \"X0 Z1\"");
}

Pauli parse_letter(char letter, const JsonField& field) {
  switch (convert_to_lowercase(letter)) {
    case 'i':
      return Pauli::kI;
    case 'x':
      return Pauli::kX;
    case 'y':
      return Pauli::kY;
    case 'z':
      return Pauli::kZ;
    default:
      throw_malformed_pauli(field);
  }
}

}  // namespace

SparsePauli read_pauli(const JsonField& field, uint32_t qubit_count) {
  const std::string_view text = field.get_string();
  const char* const end = text.data() + text.size();
  const auto skip_white_space = [end](const char* position) { return std::find_if_not(position, end, is_white_space); };

  SparsePauli factors;
  const auto letter_count = std::ranges::count_if(text, [](char character) { return character > '9'; });
  factors.reserve(std::min<size_t>(static_cast<size_t>(letter_count), qubit_count));
  // One factor more than qubits proves a repetition, so the rest need not be stored.
  for (const char* position = skip_white_space(text.data()); position != end && factors.size() <= qubit_count;) {
    const Pauli pauli = parse_letter(*position, field);
    position = skip_white_space(position + 1);
    if (pauli == Pauli::kI && position == end && factors.empty()) return {};
    uint32_t qubit = 0;
    const auto [digits_end, error] = std::from_chars(position, end, qubit);
    if (error == std::errc::invalid_argument) throw_malformed_pauli(field);
    if (error != std::errc() || qubit >= qubit_count) {
      field.throw_error(fmt::format("qubit {:.20} in {} is out of range; the job has qubits 0 to {}",
                                    std::string_view(position, digits_end), field.format_value(), qubit_count - 1));
    }
    factors.push_back({qubit, pauli});
    position = skip_white_space(digits_end);
  }
  if (!std::ranges::is_sorted(factors, {}, &PauliFactor::qubit)) std::ranges::sort(factors);
  if (const auto repeated = std::ranges::adjacent_find(factors, {}, &PauliFactor::qubit); repeated != factors.end()) {
    field.throw_error(fmt::format("qubit {} is repeated in {}", repeated->qubit, field.format_value()));
  }
  std::erase_if(factors, [](const PauliFactor& factor) { return factor.pauli == Pauli::kI; });
  return factors;
}

}  // namespace paulimesh
