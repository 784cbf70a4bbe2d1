#include "job/term_formatter.h"

#include <fmt/compile.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "base/bytes.h"
#include "base/invalid_input.h"

namespace paulimesh {
namespace {

constexpr size_t kMaxTermBytesPerQubit = 6;  // A letter, four digits and a comma.
constexpr size_t kMaxOtherTermBytes = 64;    // Includes what a copy of fixed length writes beyond the term.
constexpr size_t kNpyAlignment = 64;
static_assert(kMaxQubitCount <= 10'000 && std::endian::native == std::endian::little);

char* write_characters(std::string_view text, char* output) { return std::ranges::copy(text, output).out; }

}  // namespace

OperatorFormat parse_operator_format(std::string_view name) {
  if (name == "json") return OperatorFormat::kJson;
  if (name == "npy") return OperatorFormat::kNpy;
  throw InvalidInput(fmt::format("format: expected json or npy, got '{}'", name));
}

TermFormatter::TermFormatter(OperatorFormat format, uint32_t qubit_count)
    : format_(format), qubit_count_(qubit_count), qubit_list_(sizeof(QubitText) * (qubit_count + 1)) {
  for (uint32_t qubit = 0; format == OperatorFormat::kJson && qubit < qubit_count; ++qubit) {
    QubitText& text = qubit_texts_.emplace_back();
    text.length = fmt::format_to(text.characters.data(), FMT_COMPILE("{},"), qubit) - text.characters.data();
  }
}

std::string TermFormatter::format_header(uint64_t term_count) const {
  if (format_ == OperatorFormat::kJson)
    return fmt::format(R"({{"format_version":{},"qubits":{},"terms":[)", kOperatorFormatVersion, qubit_count_);
  std::string header("\x93NUMPY\x01\x00", 8);
  std::string description = fmt::format(
      "{{'descr': [('x', '|u1', ({0},)), ('z', '|u1', ({0},)), ('coefficient', '<f8')], 'fortran_order': False, "
      "'shape': ({1},)}}",
      (qubit_count_ + 7) / 8, term_count);
  description.append(kNpyAlignment - 1 - (header.size() + sizeof(uint16_t) + description.size()) % kNpyAlignment, ' ');
  description += '\n';
  append_value(header, static_cast<uint16_t>(description.size()));
  return header + description;
}

void TermFormatter::set_coefficient(double coefficient) {
  coefficient_ = coefficient;
  if (format_ != OperatorFormat::kJson) return;
  char* const text = magnitude_text_.data();
  magnitude_length_ = fmt::format_to(text, FMT_COMPILE("{}"), std::abs(coefficient)) - text;
}

void TermFormatter::append_term(const PauliString& string, bool is_negated) {
  const size_t max_size = size_ + kMaxTermBytesPerQubit * qubit_count_ + kMaxOtherTermBytes;
  if (max_size > buffer_.size()) buffer_.resize(max_size + size_ / 2);
  char* const output = &buffer_[size_];
  size_ += (format_ == OperatorFormat::kJson ? write_json_term(string, is_negated, output)
                                             : write_npy_term(string, is_negated, output)) -
           output;
}

char* TermFormatter::write_json_term(const PauliString& string, bool is_negated, char* output) {
  output = write_characters(",\n[\"", output);
  char* const list = qubit_list_.data();
  char* list_end = list;
  for (size_t word = 0, word_count = string.x.size(); word < word_count; ++word) {
    const uint64_t x = string.x[word];
    const uint64_t z = string.z[word];
    const QubitText* const texts = &qubit_texts_[64 * word];
    for (uint64_t support = x | z; support != 0; support &= support - 1) {
      const int bit = std::countr_zero(support);
      *output++ = "IXZY"[(x >> bit & 1) | (z >> bit & 1) << 1];
      const QubitText text = texts[bit];
      std::memcpy(list_end, &text, sizeof(text));
      list_end += text.length;
    }
  }
  output = write_characters("\",[", output);
  output = std::copy(list, list_end - (list_end != list ? 1 : 0), output);
  output = write_characters("],-", output) - (std::signbit(coefficient_) == is_negated ? 1 : 0);
  std::ranges::copy(magnitude_text_, output);
  return write_characters("]", output + magnitude_length_);
}

char* TermFormatter::write_npy_term(const PauliString& string, bool is_negated, char* output) const {
  const size_t byte_count = (qubit_count_ + 7) / 8;
  const double coefficient = is_negated ? -coefficient_ : coefficient_;
  std::memcpy(output, string.x.data(), byte_count);
  std::memcpy(output + byte_count, string.z.data(), byte_count);
  std::memcpy(output + 2 * byte_count, &coefficient, sizeof(coefficient));
  return output + 2 * byte_count + sizeof(coefficient);
}

}  // namespace paulimesh
