#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "pauli/pauli_string.h"

namespace paulimesh {

inline constexpr uint32_t kOperatorFormatVersion = 1;

enum class OperatorFormat : uint8_t {
  // {"format_version": 1, "qubits": N, "terms": [["XZ", [0, 3], 0.5], ...]} with one term on each line. `terms` and
  // `qubits` are the arguments of Qiskit's SparsePauliOp.from_sparse_list.
  kJson,
  // A NumPy array of records with the fields x, z and coefficient. Bit q % 8 of byte q / 8 of x and z describes qubit
  // q.
  kNpy,
};

// Accepts "json" and "npy". Throws InvalidInput.
OperatorFormat parse_operator_format(std::string_view name);

// Collects the bytes of consecutive terms, for one thread. A document is the header, the terms without the first
// one's separator, and the footer.
class TermFormatter {
 public:
  TermFormatter(OperatorFormat format, uint32_t qubit_count);

  // Only OperatorFormat::kNpy uses `term_count`.
  [[nodiscard]] std::string format_header(uint64_t term_count) const;
  [[nodiscard]] std::string_view get_separator() const { return format_ == OperatorFormat::kJson ? "," : ""; }
  [[nodiscard]] std::string_view get_footer() const { return format_ == OperatorFormat::kJson ? "\n]}\n" : ""; }

  // Sets the coefficient of the following terms, which an orbit's strings share up to their signs.
  void set_coefficient(double coefficient);
  // The phase of `string` is ignored.
  void append_term(const PauliString& string, bool is_negated);

  [[nodiscard]] std::string_view get_bytes() const { return {buffer_.data(), size_}; }
  void clear_bytes() { size_ = 0; }

 private:
  // A qubit's number and a comma.
  struct QubitText {
    std::array<char, 7> characters;
    uint8_t length;
  };

  char* write_json_term(const PauliString& string, bool is_negated, char* output);
  char* write_npy_term(const PauliString& string, bool is_negated, char* output) const;

  OperatorFormat format_;
  uint32_t qubit_count_;
  std::vector<QubitText> qubit_texts_;
  std::vector<char> qubit_list_;  // Scratch memory of write_json_term.
  double coefficient_ = 0;
  std::array<char, 32> magnitude_text_{};
  size_t magnitude_length_ = 0;
  std::vector<char> buffer_;
  size_t size_ = 0;
};

}  // namespace paulimesh
