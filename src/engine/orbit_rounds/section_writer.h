#pragma once

#include "engine/kernels/branch_codec.h"
#include "engine/orbit_rounds/batch_messages.h"
#include "engine/orbit_rounds/branch_message.h"

namespace paulimesh::PAULIMESH_TARGET {

// One thread's buffers for the sections that a stage of a shard sends; see branch_message.h.
class SectionWriter {
 public:
  SectionWriter(const KeyFormat& format, MemoryBudget& budget)
      : format_(format), budget_(budget), keys_(budget), long_words_(budget), bytes_(budget) {}

  // The result is valid until the next call.
  Buffer<branch_message::Field>& get_section(uint16_t peer) {
    while (sections_.size() <= peer) [[unlikely]] sections_.emplace_back(budget_);
    return sections_[peer];
  }

  // The keys of a stage are numbered from 0.
  void add_key(const PackedKey& key) {
    keys_.push_back(key);
    if (!format_.is_long(key)) [[likely]]
      return;
    const uint32_t word_count = format_.get_word_count(kLongClass);
    keys_.end()[-1].words[1] = long_words_.size();
    long_words_.set_end(std::copy_n(format_.get_words(key), word_count, long_words_.reserve_tail(word_count)));
  }
  [[nodiscard]] PackedKey get_key(size_t index) const {
    return format_.is_long(keys_[index]) ? KeyFormat::make_long_key(&long_words_[keys_[index].words[1]]) : keys_[index];
  }

  // Packs the sections into `output`, and empties all buffers.
  __attribute__((noinline)) void flush_sections(uint32_t shard, BatchMessages& output) {
    for (size_t peer = 0; peer < sections_.size(); ++peer) {
      if (!sections_[peer].empty())
        output.add_section(shard, {pack_fields(sections_[peer]), static_cast<uint16_t>(peer)});
    }
    keys_.clear();
    long_words_.clear();
  }

 private:
  std::string_view pack_fields(Buffer<branch_message::Field>& fields) {
    namespace message = branch_message;
    const KeyCodec key_codec(format_);
    fields.push_back(message::encode_integer<0>(message::kEndTarget));
    BitWriter writer(bytes_.reset_size(fields.size() * sizeof(message::Field) +
                                       std::min(fields.size(), keys_.size()) * key_codec.get_max_bytes()));
    for (const message::Field field : fields) {
      const uint64_t bits = field >> message::kFieldShift;
      const uint32_t width = field & message::kKeyWidth;
      width == message::kKeyWidth ? key_codec.write_key(get_key(bits), writer) : writer.write_bits(bits, width);
    }
    fields.clear();
    return {bytes_.data(), writer.finish_byte()};
  }

  const KeyFormat& format_;
  MemoryBudget& budget_;
  std::vector<Buffer<branch_message::Field>> sections_;  // By peer.
  Buffer<PackedKey> keys_;                               // Word 1 of a long key is its index in `long_words_`.
  Buffer<uint64_t> long_words_;
  Buffer<char> bytes_;
};

}  // namespace paulimesh::PAULIMESH_TARGET
