#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "engine/layers/slot_store.h"
#include "engine/matrix/key_codec.h"

// The messages of a stage have one section for each task with content. A request has the change or the removal of each
// ghost's value, and then the keys and values of new sources and of hubs. A reply has the change of each ghost's sum.
namespace paulimesh::layers {

// A growing byte string whose writers reserve room first.
class ByteWriter {
 public:
  [[nodiscard]] std::string_view get_bytes() const { return {bytes_.data(), size_}; }
  void clear() { size_ = 0; }

  void write_varint(uint64_t value) {
    size_ = paulimesh::write_varint(reserve_tail(kMaxVarintBytes), value) - bytes_.data();
  }
  void write_bytes(std::string_view bytes) {
    std::copy_n(bytes.data(), bytes.size(), reserve_tail(bytes.size()));
    size_ += bytes.size();
  }

 private:
  char* reserve_tail(size_t count) {
    if (size_ + count > bytes_.size()) [[unlikely]]
      bytes_.resize(2 * (size_ + count));
    return bytes_.data() + size_;
  }

  std::string bytes_;
  size_t size_ = 0;
};

// A stored term or an announcement without its component: the length with the orbit code, the value, and the key.
struct PackedTerm {
  KeyView key;
  uint8_t orbit_code = 0;
  Value value = 0;
};

inline void write_packed_term(const SlotStore& store, const PackedTerm& term, ByteWriter& writer) {
  writer.write_varint(term.key.length * store.get_orbit_sizes().get_code_count() + term.orbit_code);
  writer.write_varint(matrix::fold_sign(term.value));
  writer.write_bytes({term.key.bytes, store.get_packer().count_bytes(term.key.length)});
}

// kKeyPaddingBytes after the input must be readable. Stores the modes in `modes`, which has one element for each mode
// of the basis. Throws std::runtime_error for invalid input.
inline PackedTerm read_packed_term(const SlotStore& store, ByteReader& reader, ModeList& modes) {
  const auto header = static_cast<uint32_t>(reader.read_varint());
  const uint32_t code_count = store.get_orbit_sizes().get_code_count();
  PackedTerm term{{nullptr, header / code_count}, static_cast<uint8_t>(header % code_count)};
  if (term.key.length > modes.size()) throw std::runtime_error("a key in a message has too many modes");
  term.value = matrix::read_signed_varint(reader);
  term.key.bytes = reader.read_bytes(store.get_packer().count_bytes(term.key.length)).data();
  uint32_t least_mode = 0;
  bool is_ascending = true;
  for (const Mode mode : store.get_packer().unpack_modes(term.key, modes.data())) {
    is_ascending &= mode >= least_mode;
    least_mode = mode + 1;
  }
  if (!is_ascending || least_mode > modes.size()) throw std::runtime_error("a key in a message has an invalid mode");
  return term;
}

// The section of one task from another worker.
struct PeerSectionView {
  uint32_t peer = 0;
  std::string_view bytes;  // kKeyPaddingBytes after them are readable.
};

}  // namespace paulimesh::layers
