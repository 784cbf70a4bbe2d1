#include "job/operator_writer.h"

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>
#include <set>

#include "compiler/encoding.h"
#include "compiler/symmetry/mode_algebra.h"
#include "engine/state/pauli_term_decoder.h"

namespace paulimesh {
namespace {

constexpr uint32_t kExportedQubitCount = 300;

// Mode 2q is X on qubit q, and mode 2q + 1 is Z. With `has_mirror`, a symmetry reverses the qubits and negates the
// observable.
OperatorFrame make_frame(bool has_mirror) {
  OperatorFrame frame;
  frame.basis = std::make_shared<const Basis>(Encoding{Algebra::kPauli, Tableau(kExportedQubitCount)}.build_basis());
  frame.scale = 0.25;
  if (!has_mirror) return frame;
  frame.symmetry.elements.assign(2, make_identity_permutation(2 * size_t{kExportedQubitCount}));
  ModePermutation& mirror = frame.symmetry.elements.back();
  for (Mode& image : mirror.images) image = 2 * (kExportedQubitCount - 1 - image / 2) + image % 2;
  mirror.negates_observable = true;
  return frame;
}

std::vector<std::string> list_chunks(const std::vector<CompiledTerm>& terms, ExportOptions options,
                                     const OperatorFrame& frame = make_frame(false)) {
  const auto scan_terms = [&](const PauliTermVisitor& visitor) {
    PauliTermDecoder decoder(frame, visitor);
    for (const CompiledTerm& term : terms) decoder.visit_orbit(term.modes, term.coefficient * frame.scale);
    decoder.visit_unstored_terms();
  };
  std::vector<std::string> chunks;
  options.qubit_count = kExportedQubitCount;
  write_operator(scan_terms, options, [&](std::string_view bytes) { chunks.emplace_back(bytes); });
  return chunks;
}

std::string join_chunks(const std::vector<std::string>& chunks) {
  std::string bytes;
  for (const std::string& chunk : chunks) bytes += chunk;
  return bytes;
}

nlohmann::json parse_terms(const std::vector<std::string>& chunks) {
  return nlohmann::json::parse(join_chunks(chunks))["terms"];
}

TEST(OperatorWriterTest, WritesOneTermOnEachLine) {
  OperatorFrame frame = make_frame(false);
  frame.identity_coefficient = -1e-30 * frame.scale;
  // The modes of Y stand for i X Z.
  EXPECT_EQ(join_chunks(list_chunks({{{0, 14, 15, 599}, 0.1 + 0.2}}, {}, frame)),
            "{\"format_version\":1,\"qubits\":300,\"terms\":[\n"
            "[\"XYZ\",[0,7,299],0.30000000000000004],\n"
            "[\"\",[],-1e-30]\n]}\n");
}

TEST(OperatorWriterTest, EmptyOperatorIsValidJson) {
  EXPECT_EQ(parse_terms(list_chunks({}, {.largest_count = 5})), nlohmann::json::array());
  EXPECT_EQ(parse_terms(list_chunks({}, {})), nlohmann::json::array());
}

TEST(OperatorWriterTest, LargestTermsDoNotDependOnInsertionOrder) {
  std::vector<CompiledTerm> terms = {{{0}, 0.5}, {{2}, -2}, {{4}, 1}, {{6}, -1}};
  do {
    EXPECT_EQ(parse_terms(list_chunks(terms, {.largest_count = 2})).dump(), R"([["X",[1],-2],["X",[2],1]])");
  } while (std::ranges::next_permutation(terms, {}, &CompiledTerm::modes).found);
}

TEST(OperatorWriterTest, LargestTermsMayEndInsideAnOrbit) {
  const std::vector<CompiledTerm> terms = {{{0}, 0.5}, {{596}, 1}, {{4}, 2}, {{6}, 0.25}};
  EXPECT_EQ(parse_terms(list_chunks(terms, {.largest_count = 3}, make_frame(true))).dump(),
            R"([["X",[2],2],["X",[297],-2],["X",[1],-1]])");
}

TEST(OperatorWriterTest, ThreadsStreamEachStringOnceInChunks) {
  std::vector<CompiledTerm> terms;
  for (Mode first = 0; first < 150; ++first) {
    for (Mode second = 150; second < 300; ++second) terms.push_back({{first, second}, first + second / 512.0});
  }
  const auto list_sorted_terms = [&](uint32_t thread_count) {
    const std::vector<std::string> chunks = list_chunks(terms, {.thread_count = thread_count}, make_frame(true));
    EXPECT_GT(chunks.size(), 3);
    const nlohmann::json written_terms = parse_terms(chunks);
    std::set<std::string> lines;
    for (const nlohmann::json& term : written_terms) lines.insert(term.dump());
    EXPECT_EQ(lines.size(), written_terms.size());
    return lines;
  };
  const std::set<std::string> expected = list_sorted_terms(1);
  EXPECT_EQ(expected.size(), 2 * terms.size());
  EXPECT_TRUE(list_sorted_terms(3) == expected);
}

TEST(OperatorWriterTest, NpyHeaderCountsTheStringsOfAllOrbits) {
  OperatorFrame frame = make_frame(true);
  frame.conserved_terms = {{{3}, 1}};
  // The mirror maps the second string to itself.
  const std::string bytes =
      join_chunks(list_chunks({{{0}, 0.5}, {{1, 599}, 2}}, {.format = OperatorFormat::kNpy}, frame));
  const size_t header_size = bytes.find('}', 10) / 64 * 64 + 64;
  constexpr size_t kRecordSize = 2 * size_t{38} + sizeof(double);
  EXPECT_THAT(bytes.substr(0, header_size), testing::HasSubstr("'shape': (4,)"));
  EXPECT_EQ(bytes.size(), header_size + 4 * kRecordSize);
}

}  // namespace
}  // namespace paulimesh
