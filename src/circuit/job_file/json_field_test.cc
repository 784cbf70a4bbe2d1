#include "circuit/job_file/json_field.h"

#include <gtest/gtest.h>

#include <string>

namespace paulimesh {
namespace {

constexpr size_t kJsonElementCount = 100'000;

// Returns the peak of a heap meter for an array of kJsonElementCount times `element`.
uint64_t measure_document_peak(const std::string& element) {
  std::string text = "[";
  for (size_t index = 0; index < kJsonElementCount; ++index) text += element + ",";
  text.back() = ']';
  MemoryBudget budget;
  Reservation reservation(budget);
  run_with_heap_meter(reservation,
                      [&] { JsonDocument(text, "job").get_root().check_array(kJsonElementCount, kJsonElementCount); });
  EXPECT_LT(reservation.get_bytes(), 4096);
  return budget.get_peak_bytes();
}

TEST(JsonDocumentTest, AHeapMeterCountsOnlyTheBytesThatTheParserWrites) {
  // The text, two token offsets, and the words of the tape with the string.
  const auto expect_element_bytes = [](const std::string& element, size_t document_bytes) {
    const uint64_t expected_bytes = kJsonElementCount * (element.size() + 1 + 8 + document_bytes);
    const uint64_t peak_bytes = measure_document_peak(element);
    EXPECT_GE(peak_bytes, expected_bytes) << element;
    EXPECT_LE(peak_bytes, expected_bytes + (512 << 10)) << element;
  };
  expect_element_bytes("0", 16);
  expect_element_bytes(std::string(100, ' ') + "0.125", 16);
  expect_element_bytes(R"("[1,2,\"3\",4]")", 8 + 5 + 13);
}

}  // namespace
}  // namespace paulimesh
