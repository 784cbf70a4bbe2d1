#include "engine/matrix/term_chunks.h"

#include <array>
#include <tuple>
#include <utility>
#include <vector>

#include "engine/matrix/key_codec.h"

// A chunk of the kind `B` has the selected terms, also those of value 0. The exponent of their unit, a power of 2,
// follows the kind in 4 bytes. Each term then has these varints, of seven bits in each byte, where a signed one has its
// sign in the lowest bit (zigzag encoding):
// 1. its mode count, and the gap before each of its ascending modes;
// 2. its signed value;
// 3. twice its orbit size, plus 1 for a source;
// 4. the byte count of its snapshots, the values that the correction has yet to evaluate. They follow from the last to
//    the first, each as its signed difference from the preceding value in the record, modulo 2^32.

namespace paulimesh::matrix {

void read_term_record(ByteReader& reader, uint32_t mode_count, TermRecord& record) {
  read_key(reader, mode_count, record.modes);
  record.value = read_signed_varint(reader);
  const uint64_t code = reader.read_varint();
  if (code / 2 == 0 || code / 2 > kElementMask + 1) throw std::runtime_error("a term record has an invalid orbit size");
  record.orbit_size = code / 2;
  record.is_source = code % 2 == 1;
  record.attachment = reader.read_bytes(reader.read_varint());
}

TermRecordWriter::TermRecordWriter(const TermList& terms, const TermAttachments* attachments, bool includes_caches)
    : terms_(terms),
      attachments_(attachments),
      includes_caches_(includes_caches),
      attachment_(attachments == nullptr ? 0 : attachments->bound_attachment_bytes(), 0) {}

void TermRecordWriter::append_record(size_t term, std::string& output) {
  const std::span<const Mode> modes = terms_.get_modes(term);
  const size_t max_bytes = bound_key_bytes(modes.size()) + 3 * kMaxVarintBytes + attachment_.size();
  if (record_.size() < max_bytes) record_.resize(max_bytes);
  char* end = write_signed_varint(write_key(record_.data(), modes), terms_.values[term]);
  end = write_varint(end, 2 * terms_.orbit_sizes[term] + (term < terms_.source_count ? 1 : 0));
  char* const attachment = attachment_.data();
  char* const attachment_end =
      attachments_ == nullptr ? attachment : attachments_->write_attachment(term, includes_caches_, attachment);
  end = std::copy(attachment, attachment_end, write_varint(end, attachment_end - attachment));
  output.append(record_.data(), end - record_.data());
}

void merge_term_records(const MatrixContext& context, std::span<const std::string_view> sections,
                        std::span<const uint8_t> is_kept, TermList& terms, TermAttachments* attachments) {
  struct Position {
    size_t term = 0;
    size_t mode = 0;
  };
  // The first parts are ranges of `terms`, and the others are the sections.
  constexpr size_t kRangeSize = 1 << 15;
  const size_t range_count = (terms.size() + kRangeSize - 1) / kRangeSize;
  const size_t part_count = range_count + sections.size();
  // The first source of each part, and then the first leaf of each part.
  std::vector<Position> positions(2 * part_count + 1);
  // Calls `visit_term(modes, value, orbit_size, position, origin, attachment)` for the parts from `first_part` to
  // `end_part`. If `is_counting`, it stores their sizes in the next elements of `positions`.
  const auto visit_terms = [&](size_t first_part, size_t end_part, bool is_counting, const auto& visit_term) {
    context.pool.run_tasks(end_part - first_part, [&](size_t task, uint32_t) {
      check_cancellation(context.pool.get_cancellation_flag());
      const size_t part = first_part + task;
      std::array<Position, 2> ends{};
      if (!is_counting) ends = {positions[part], positions[part_count + part]};
      const auto take_position = [&](bool is_source, size_t length) {
        Position& end = ends[is_source ? 0 : 1];
        return std::exchange(end, {end.term + 1, end.mode + length});
      };
      if (part < range_count) {
        for (size_t term = part * kRangeSize; term < std::min((part + 1) * kRangeSize, terms.size()); ++term) {
          if (is_kept[term] == 0) continue;
          const std::span<const Mode> modes = terms.get_modes(term);
          visit_term(modes, terms.values[term], terms.orbit_sizes[term],
                     take_position(term < terms.source_count, modes.size()), term, std::string_view());
        }
      } else {
        TermRecord record;
        for (ByteReader reader(sections[part - range_count]); !reader.is_at_end();) {
          read_term_record(reader, context.hasher.get_orbits().get_mode_count(), record);
          visit_term(record.modes, record.value, record.orbit_size,
                     take_position(record.is_source, record.modes.size()), kNewTerm, record.attachment);
        }
      }
      if (is_counting) std::tie(positions[part + 1], positions[part_count + part + 1]) = std::tuple_cat(ends);
    });
  };
  visit_terms(0, part_count, true, [](const auto&...) {});
  for (size_t index = 1; index < positions.size(); ++index) {
    positions[index].term += positions[index - 1].term;
    positions[index].mode += positions[index - 1].mode;
  }

  TermList merged(context.budget, positions.back().term, positions.back().mode);
  merged.source_count = positions[part_count].term;
  const MappedArray<uint32_t> origins(context.budget, merged.size());
  visit_terms(0, part_count, false,
              [&](std::span<const Mode> modes, Value value, uint32_t orbit_size, Position position, uint32_t origin,
                  std::string_view) {
                std::ranges::copy(modes, merged.key_modes.data() + position.mode);
                merged.key_offsets[position.term + 1] = position.mode + modes.size();
                merged.values[position.term] = value;
                merged.orbit_sizes[position.term] = orbit_size;
                origins[position.term] = origin;
              });
  // Unlike an assignment, which swaps, this frees the previous terms.
  static_cast<void>(std::exchange(terms, std::move(merged)));
  if (attachments == nullptr) return;
  attachments->reorder_terms(origins);
  visit_terms(range_count, part_count, false,
              [&](std::span<const Mode>, Value value, uint32_t, Position position, uint32_t, std::string_view bytes) {
                attachments->read_attachment(position.term, value, ByteReader(bytes));
              });
}

void write_term_chunks(const MatrixContext& context, const TermList& terms, const TermAttachments* attachments,
                       int unit_exponent, const std::function<void(std::string_view chunk)>& write_chunk) {
  // This fits the memory that a worker withholds from its budget for each thread.
  constexpr size_t kChunkBytes = 256 << 10;
  constexpr size_t kMinRangeSize = 1 << 14;
  std::string header(1, kBudgetChunk);
  append_value<int32_t>(header, unit_exponent);
  context.pool.run_ranges(terms.size(), kMinRangeSize, [&](size_t begin, size_t end, uint32_t) {
    TermRecordWriter writer(terms, attachments, false);
    std::string chunk = header;
    for (size_t term = begin; term < end; ++term) {
      writer.append_record(term, chunk);
      if (chunk.size() < kChunkBytes && term + 1 < end) continue;
      write_chunk(chunk);
      chunk.resize(header.size());
    }
  });
}

TermChunk parse_term_chunk(std::string_view chunk) {
  if (!chunk.starts_with(kBudgetChunk)) throw std::runtime_error("a checkpoint chunk has an unknown kind");
  return {ByteReader(chunk.substr(1)).read_value<int32_t>(), chunk.substr(1 + sizeof(int32_t))};
}

}  // namespace paulimesh::matrix
