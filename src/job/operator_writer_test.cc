#include "job/operator_writer.h"

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

namespace paulimesh {
namespace {

std::vector<std::string> write_operator(const std::vector<ObservableTerm>& terms, std::optional<uint64_t> count) {
  std::vector<std::string> chunks;
  OperatorWriter writer([&](std::string_view text) { chunks.emplace_back(text); }, 300, count);
  for (const ObservableTerm& term : terms) writer.add_term(term.pauli, term.coefficient);
  writer.finish_document();
  return chunks;
}

TEST(OperatorWriterTest, WritesOneTermOnEachLine) {
  EXPECT_THAT(write_operator({{{{0, Pauli::kX}, {7, Pauli::kY}, {299, Pauli::kZ}}, 0.1 + 0.2}, {{}, -1e-30}}, {}),
              testing::ElementsAre("{\"format_version\":1,\"qubits\":300,\"terms\":[\n"
                                   "[\"XYZ\",[0,7,299],0.30000000000000004],\n"
                                   "[\"\",[],-1e-30]\n]}\n"));
}

TEST(OperatorWriterTest, EmptyOperatorIsValidJson) {
  EXPECT_EQ(nlohmann::json::parse(write_operator({}, 5).at(0))["terms"], nlohmann::json::array());
}

TEST(OperatorWriterTest, LargestTermsDoNotDependOnInsertionOrder) {
  std::vector<ObservableTerm> terms = {
      {{{0, Pauli::kX}}, 0.5}, {{{1, Pauli::kX}}, -2}, {{{2, Pauli::kX}}, 1}, {{{3, Pauli::kX}}, -1}};
  const auto compare_strings = [](const auto& left, const auto& right) { return left.pauli < right.pauli; };
  do {
    EXPECT_EQ(nlohmann::json::parse(write_operator(terms, 2).at(0))["terms"].dump(), R"([["X",[1],-2],["X",[2],1]])");
  } while (std::next_permutation(terms.begin(), terms.end(), compare_strings));
}

TEST(OperatorWriterTest, StreamsALargeOperatorInChunks) {
  const std::vector<std::string> chunks = write_operator({100'000, {{{5, Pauli::kZ}}, 0.5}}, {});
  EXPECT_GT(chunks.size(), 3);
  std::string text;
  for (const std::string& chunk : chunks) text += chunk;
  EXPECT_EQ(nlohmann::json::parse(text)["terms"].size(), 100'000);
}

}  // namespace
}  // namespace paulimesh
