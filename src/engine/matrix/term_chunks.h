#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "engine/matrix/term_list.h"

// The selected terms of a TermList as records, for checkpoints and moves; see term_chunks.cc.
namespace paulimesh::matrix {

// The first byte of a chunk. The exponent of its values' unit and its records follow.
inline constexpr char kBudgetChunk = 'B';

// What another object stores for each term, and what therefore travels with it.
class TermAttachments {
 public:
  virtual ~TermAttachments() = default;

  // An upper bound for write_attachment.
  [[nodiscard]] virtual size_t bound_attachment_bytes() const = 0;
  // Returns the end. A checkpoint omits what can be computed again. Called concurrently.
  virtual char* write_attachment(size_t term, bool includes_caches, char* output) const = 0;
  // Gives each term the attachment that the term `origins[term]` had, or none for kNewTerm.
  virtual void reorder_terms(std::span<const uint32_t> origins) = 0;
  // Called concurrently, for terms without an attachment.
  virtual void read_attachment(size_t term, Value term_value, ByteReader reader) = 0;
};

struct TermRecord {
  ModeList modes;
  Value value = 0;
  uint32_t orbit_size = 0;
  bool is_source = false;
  std::string_view attachment;
};

// Reads the next record. Throws std::runtime_error for invalid input.
void read_term_record(ByteReader& reader, uint32_t mode_count, TermRecord& record);

// Appends records to strings, for one thread. `attachments` may be null.
class TermRecordWriter {
 public:
  TermRecordWriter(const TermList& terms, const TermAttachments* attachments, bool includes_caches);

  void append_record(size_t term, std::string& output);

 private:
  const TermList& terms_;
  const TermAttachments* attachments_;
  bool includes_caches_;
  std::string record_;
  std::string attachment_;
};

// Replaces `terms` by those for which `is_kept` is not 0, and the terms of all `sections`, each of which is a sequence
// of records. `attachments` may be null.
void merge_term_records(const MatrixContext& context, std::span<const std::string_view> sections,
                        std::span<const uint8_t> is_kept, TermList& terms, TermAttachments* attachments);

// Calls `write_chunk` concurrently. Each thread holds one chunk, which no budget counts.
void write_term_chunks(const MatrixContext& context, const TermList& terms, const TermAttachments* attachments,
                       int unit_exponent, const std::function<void(std::string_view chunk)>& write_chunk);

struct TermChunk {
  int unit_exponent = 0;
  std::string_view records;
};

// Throws std::runtime_error for another kind of chunk.
TermChunk parse_term_chunk(std::string_view chunk);

}  // namespace paulimesh::matrix
