#include "engine/state/operator_frame.h"

#include <fmt/format.h>
#include <zstd.h>
#include <zstd_errors.h>

#include <algorithm>
#include <array>
#include <bit>
#include <new>
#include <span>

#include "base/arithmetic.h"
#include "base/base64.h"
#include "base/bytes.h"
#include "engine/state/schedule.h"

// An encoded frame is Base64 of one zstd frame with these fields, where a list has a 4-byte count and a mode 2 bytes:
// 1. its version (4 bytes, 1); the scale and the scaled identity coefficient (doubles); the column count (4 bytes);
// 2. the algebra (1 byte: 0 Pauli, 1 Majorana) and the qubit count n (4 bytes); for each of the 2n modes, its phase (1
//    byte) and its X and Z bits, each as the count of leading zero words (4 bytes) and a list of 8-byte words;
// 3. a list of the symmetries, each with a list of the modes' images, a list of their sign bytes and the observable's
//    sign byte;
// 4. a list of the conserved terms, each a list of modes and an unscaled double.

namespace paulimesh {
namespace {

constexpr uint32_t kFrameVersion = 1;
constexpr uint64_t kMaxFrameBytes = uint64_t{1} << 32;

template <typename Range>
void add_words(uint64_t& hash, const Range& words) {
  for (const uint64_t word : words) hash = mix_bits(hash + 1) ^ word;
}

const std::shared_ptr<const Basis>& get_stored_basis(const Program& program, uint64_t step_index) {
  if (step_index == 0) return program.initial_basis;
  const ScheduledStep last_step = get_scheduled_step(program, step_index - 1);
  // The number of the program's steps that are applied and not inverted.
  const size_t applied_count = last_step.program_step + (last_step.is_backward ? 0 : 1);
  return applied_count == 0 ? program.initial_basis : program.steps[applied_count - 1].basis;
}

void require_valid_frame(bool is_valid, std::string_view field) {
  if (!is_valid) throw std::runtime_error(fmt::format("the checkpoint's frame has an invalid {}", field));
}

// Most modes act on few qubits, so the zero words at both ends are omitted.
void append_qubit_words(std::string& bytes, std::span<const uint64_t> words) {
  while (!words.empty() && words.back() == 0) words = words.first(words.size() - 1);
  const auto first = std::ranges::find_if(words, [](uint64_t word) { return word != 0; });
  append_value(bytes, static_cast<uint32_t>(first - words.begin()));
  append_array(bytes, std::vector<uint64_t>(first, words.end()));
}

void read_qubit_words(ByteReader& reader, std::vector<uint64_t>& words) {
  const auto first_index = reader.read_value<uint32_t>();
  const std::vector<uint64_t> stored_words = reader.read_array<uint64_t>();
  require_valid_frame(first_index + stored_words.size() <= words.size(), "mode");
  std::ranges::copy(stored_words, words.begin() + first_index);
}

ModeList read_modes(ByteReader& reader, const Basis& basis) {
  ModeList modes = reader.read_array<Mode>();
  require_valid_frame(std::ranges::all_of(modes, [&](Mode mode) { return mode < basis.modes.size(); }), "mode index");
  return modes;
}

Basis read_basis(ByteReader& reader) {
  const auto algebra = reader.read_value<uint8_t>();
  require_valid_frame(algebra <= static_cast<uint8_t>(Algebra::kMajorana), "algebra");
  const auto qubit_count = reader.read_value<uint32_t>();
  require_valid_frame(qubit_count <= kMaxQubitCount, "qubit count");
  Basis basis{static_cast<Algebra>(algebra), std::vector(size_t{2} * qubit_count, PauliString(qubit_count))};
  for (PauliString& mode : basis.modes) {
    mode.phase = reader.read_value<uint8_t>();
    read_qubit_words(reader, mode.x);
    read_qubit_words(reader, mode.z);
  }
  return basis;
}

std::string compress_frame(std::string_view bytes) {
  std::string compressed(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size = ZSTD_compress(compressed.data(), compressed.size(), bytes.data(), bytes.size(), 1);
  // With a buffer of this size, only an allocation can fail.
  if (ZSTD_isError(size) != 0) throw std::bad_alloc();
  compressed.resize(size);
  return compressed;
}

std::string decompress_frame(std::string_view compressed) {
  const uint64_t size = ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  require_valid_frame(size <= kMaxFrameBytes, "zstd header");
  std::string bytes(size, '\0');
  const size_t written_size = ZSTD_decompress(bytes.data(), size, compressed.data(), compressed.size());
  if (ZSTD_getErrorCode(written_size) == ZSTD_error_memory_allocation) throw std::bad_alloc();
  require_valid_frame(written_size == size, "zstd stream");
  return bytes;
}

}  // namespace

OperatorFrame make_operator_frame(const Program& program, uint64_t step_index, double scale,
                                  double identity_coefficient) {
  return {.basis = get_stored_basis(program, step_index),
          .symmetry = program.symmetry,
          .layout = {.has_gradient = program.gradient},
          .scale = scale,
          .identity_coefficient = identity_coefficient,
          .conserved_terms = program.conserved_terms};
}

uint64_t compute_frame_hash(const OperatorFrame& frame) {
  uint64_t hash = std::bit_cast<uint64_t>(frame.scale) + static_cast<uint64_t>(frame.basis->algebra);
  for (const PauliString& mode : frame.basis->modes) {
    add_words(hash, mode.x);
    add_words(hash, mode.z);
    add_words(hash, std::array{mode.phase});
  }
  for (const ModePermutation& element : frame.symmetry.elements) add_words(hash, element.images);
  return mix_bits(hash);
}

uint64_t compute_signed_frame_hash(const OperatorFrame& frame) {
  uint64_t hash = compute_frame_hash(frame);
  for (const ModePermutation& element : frame.symmetry.elements) {
    add_words(hash, element.is_negated);
    add_words(hash, std::array{element.negates_observable});
  }
  return mix_bits(hash);
}

std::string encode_operator_frame(const OperatorFrame& frame) {
  std::string bytes;
  append_value(bytes, kFrameVersion);
  append_value(bytes, frame.scale);
  append_value(bytes, frame.identity_coefficient);
  append_value(bytes, frame.layout.get_column_count());
  append_value(bytes, frame.basis->algebra);
  append_value(bytes, frame.basis->get_qubit_count());
  for (const PauliString& mode : frame.basis->modes) {
    append_value(bytes, mode.phase);
    append_qubit_words(bytes, mode.x);
    append_qubit_words(bytes, mode.z);
  }
  append_value(bytes, static_cast<uint32_t>(frame.symmetry.elements.size()));
  for (const ModePermutation& element : frame.symmetry.elements) {
    append_array(bytes, element.images);
    append_array(bytes, element.is_negated);
    append_value(bytes, static_cast<uint8_t>(element.negates_observable));
  }
  append_value(bytes, static_cast<uint32_t>(frame.conserved_terms.size()));
  for (const CompiledTerm& term : frame.conserved_terms) {
    append_array(bytes, term.modes);
    append_value(bytes, term.coefficient);
  }
  return convert_to_base64(compress_frame(bytes));
}

OperatorFrame decode_operator_frame(std::string_view text) {
  const std::string bytes = decompress_frame(convert_from_base64(text));
  ByteReader reader(bytes);
  if (const auto version = reader.read_value<uint32_t>(); version != kFrameVersion)
    throw std::runtime_error(fmt::format("the checkpoint's frame has version {}; expected {}", version, kFrameVersion));
  OperatorFrame frame;
  frame.scale = reader.read_value<double>();
  frame.identity_coefficient = reader.read_value<double>();
  const auto column_count = reader.read_value<uint32_t>();
  frame.layout.has_gradient = column_count > 1;
  require_valid_frame(column_count == frame.layout.get_column_count(), "column count");
  frame.basis = std::make_shared<const Basis>(read_basis(reader));
  const size_t mode_count = frame.basis->modes.size();
  for (auto element_count = reader.read_value<uint32_t>(); element_count > 0; --element_count) {
    ModePermutation& element = frame.symmetry.elements.emplace_back();
    element.images = read_modes(reader, *frame.basis);
    element.is_negated = reader.read_array<uint8_t>();
    element.negates_observable = reader.read_value<uint8_t>() != 0;
    require_valid_frame(element.images.size() == mode_count && element.is_negated.size() == mode_count, "symmetry");
  }
  for (auto term_count = reader.read_value<uint32_t>(); term_count > 0; --term_count) {
    CompiledTerm& term = frame.conserved_terms.emplace_back();
    term.modes = read_modes(reader, *frame.basis);
    term.coefficient = reader.read_value<double>();
  }
  require_valid_frame(reader.is_at_end(), "length");
  return frame;
}

}  // namespace paulimesh
