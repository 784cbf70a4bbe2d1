#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/bytes.h"
#include "engine/matrix/key_codec.h"
#include "engine/matrix/term_list.h"

// An entropy code for arrays whose length the reader knows, and which is below 2^32. An integer's width and its
// second-highest bit form a symbol of a prefix code that each array has for itself, and its lower bits are stored as
// they are. An array of mostly zeros is stored as its other integers and the gaps between them. With AVX-512, an
// integer takes under a nanosecond at each end.
namespace paulimesh::matrix {

void append_integers(InstructionSet instruction_set, std::span<const uint32_t> integers, std::string& output);
// Throws std::runtime_error for invalid input.
void read_integers(InstructionSet instruction_set, ByteReader& reader, std::span<uint32_t> integers);

// The same for signed values. This one overwrites `operands`.
void append_operands(InstructionSet instruction_set, std::span<Value> operands, std::string& output);
void read_operands(InstructionSet instruction_set, ByteReader& reader, std::span<Value> operands);

}  // namespace paulimesh::matrix
