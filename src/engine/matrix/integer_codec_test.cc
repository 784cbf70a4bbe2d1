#include "engine/matrix/integer_codec.h"

#include <gtest/gtest.h>

#include <random>
#include <string>
#include <vector>

namespace paulimesh::matrix {
namespace {

std::string encode_operands(std::vector<Value> operands, InstructionSet instruction_set = detect_instruction_set()) {
  std::string bytes;
  append_operands(instruction_set, operands, bytes);
  return bytes;
}

std::vector<Value> decode_operands(const std::string& bytes, size_t count,
                                   InstructionSet instruction_set = detect_instruction_set()) {
  // An allocation of the exact size lets AddressSanitizer detect a read past the end.
  const std::vector<char> input(bytes.begin(), bytes.end());
  ByteReader reader({input.data(), input.size()});
  std::vector<Value> operands(count);
  read_operands(instruction_set, reader, operands);
  if (!reader.is_at_end()) throw std::runtime_error("the input has further bytes");
  return operands;
}

TEST(IntegerCodecTest, OperandsOfAnyWidthsAndDensityAreRestored) {
  std::mt19937 random(1);
  for (size_t count = 0; count < 600; ++count) {
    std::vector<Value> operands(count);
    for (Value& operand : operands) {
      if (random() % (1 + count % 7) == 0) operand = static_cast<Value>(random()) >> random() % (1 + count % 32);
    }
    if (count % 5 == 0) std::ranges::fill(operands, count % 2 == 0 ? 0 : INT32_MIN);
    EXPECT_EQ(decode_operands(encode_operands(operands), count), operands);
  }
}

TEST(IntegerCodecTest, InstructionSetsShareOneFormat) {
  std::mt19937 random(2);
  for (uint32_t max_width = 1; max_width <= 32; ++max_width) {
    // The code of the longer arrays follows a sample, which may lack their rare symbols.
    std::vector<Value> operands(370 + 7 * max_width * max_width);
    for (Value& operand : operands)
      operand = static_cast<Value>(random()) >> (31 - std::min(random() % max_width, random() % max_width));
    const std::string expected_bytes = encode_operands(operands, InstructionSet::kBaseline);
    for (const auto instruction_set : {InstructionSet::kBaseline, InstructionSet::kAvx2, InstructionSet::kAvx512}) {
      if (instruction_set > detect_instruction_set()) continue;
      EXPECT_EQ(encode_operands(operands, instruction_set), expected_bytes);
      EXPECT_EQ(decode_operands(expected_bytes, operands.size(), instruction_set), operands);
    }
  }
}

TEST(IntegerCodecTest, OneLargeOperandDoesNotWidenTheOthers) {
  std::vector<Value> operands(1000, -3);
  operands[1] = INT32_MAX;
  EXPECT_LT(encode_operands(operands).size(), 350);
}

TEST(IntegerCodecTest, ZerosTakeFarLessThanABit) {
  std::vector<Value> operands(8000);
  for (size_t index = 0; index < operands.size(); index += 100) operands[index] = 1;
  EXPECT_LT(encode_operands(operands).size(), 150);
}

TEST(IntegerCodecTest, WrongSizeIsAnError) {
  // The longer array has several lanes.
  for (const size_t count : {40, 400}) {
    const std::string bytes = encode_operands(std::vector<Value>(count, 1000));
    for (size_t size = 0; size < bytes.size(); ++size)
      EXPECT_THROW(decode_operands(bytes.substr(0, size), count), std::runtime_error);
    for (const size_t wrong_count : {count - 1, count + 1})
      EXPECT_THROW(decode_operands(bytes, wrong_count), std::runtime_error);
  }
}

TEST(IntegerCodecTest, InvalidHeaderIsAnError) {
  using namespace std::string_literals;
  const std::string empty_lane = "\0\0\0\1\0"s;
  EXPECT_EQ(decode_operands("\0\0\0"s + empty_lane, 3), std::vector<Value>(3));
  // A code of 10 bits, two codes of 0 bits, 65 symbols, and 4 nonzero integers among 3.
  for (const std::string& header : {"\0\0\12"s, "\0\1\0"s, "\0\100"s + std::string(33, '\x99'), "\5"s})
    EXPECT_THROW(decode_operands(header + empty_lane, 3), std::runtime_error);
}

TEST(OperandRoundingTest, RoundsHalvesAwayFromZero) {
  for (const Value sign : {1, -1}) {
    EXPECT_EQ(OperandRounding(0).round_value(sign * 7), sign * 7);
    EXPECT_EQ(OperandRounding(2).round_value(sign * 5), sign);
    EXPECT_EQ(OperandRounding(2).round_value(sign * 6), sign * 2);
  }
}

}  // namespace
}  // namespace paulimesh::matrix
