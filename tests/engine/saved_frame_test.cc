#include "accuracy/saved_frame.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "engine/steps/operator_io.h"
#include "reference/hubbard_quench.h"
#include "reference/sample_jobs.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

// Reads `saved` without its program.
PauliSum decode_saved_operator(const SavedOperator& saved) {
  size_t chunk_index = 0;
  const auto read_chunk = [&] {
    return chunk_index < saved.chunks.size() ? std::optional(saved.chunks[chunk_index++]) : std::nullopt;
  };
  PauliSum terms;
  visit_chunk_pauli_terms(read_chunk, find_saved_frame(saved.state).value(),
                          [&](const SparsePauli& pauli, double coefficient) {
                            EXPECT_TRUE(terms.emplace(pauli, coefficient).second) << format_pauli(pauli);
                          });
  return terms;
}

// Returns `state` as release 0.6.0 wrote it.
std::string remove_saved_frame(const std::string& state) {
  nlohmann::json document = nlohmann::json::parse(state);
  if (document.contains("level_state")) {
    document["level_state"] = remove_saved_frame(document["level_state"].get<std::string>());
  } else {
    EXPECT_EQ(document.erase("frame"), 1);
  }
  return document.dump();
}

void expect_frames_after_every_step(const std::shared_ptr<const Program>& program) {
  ThreadCluster cluster(program, make_cluster_options(2));
  for (uint32_t step = 0;; ++step) {
    SCOPED_TRACE(::testing::Message() << "step " << step);
    const SavedOperator saved = cluster.save_operator();
    PauliSum terms = decode_saved_operator(saved);
    terms.erase(SparsePauli());
    ASSERT_TRUE(terms == cluster.collect_terms());

    const std::string old_state = remove_saved_frame(saved.state);
    EXPECT_FALSE(find_saved_frame(old_state));
    EXPECT_EQ(encode_operator_frame(derive_saved_frame(program, old_state)),
              encode_operator_frame(find_saved_frame(saved.state).value()));
    if (cluster.get_worker().is_finished()) break;
    cluster.advance_steps(1);
  }
}

Job make_frame_test_job() { return make_hubbard_job({.time_step = 0.1, .step_count = 2}, 1e-2); }

class SavedFrameTest : public ::testing::TestWithParam<SampleJob> {};

TEST_P(SavedFrameTest, DescribesTheOperatorAfterEveryStep) {
  expect_frames_after_every_step(compile_for_path(GetParam().job, GetParam().path));
}

INSTANTIATE_TEST_SUITE_P(SampleJobs, SavedFrameTest, ::testing::ValuesIn(list_sample_jobs()),
                         ::testing::PrintToStringParamName());

TEST(SavedFrameContentTest, DescribesTheLevelsOfATolerance) {
  Program program = *compile_for_path(make_frame_test_job(), EnginePath::kOrbitRounds);
  program.accuracy = {.tolerance = 1e-2, .max_work = {}};
  program.accuracy->max_term_count = 500;
  expect_frames_after_every_step(std::make_shared<const Program>(program));
}

TEST(SavedFrameContentTest, HasTheIdentityAndTheConservedTerms) {
  Program program = *compile_for_path(make_frame_test_job(), EnginePath::kFullOperator);
  program.observable = {{{0, 1}, 48}};
  program.identity_coefficient = -3;
  program.conserved_terms = {{{2, 3}, 0.25}};
  PauliSum expected = {{{}, -3}};
  PauliString string;
  for (const CompiledTerm& term : {program.observable[0], program.conserved_terms[0]}) {
    program.initial_basis->multiply_modes(term.modes, string);
    expected[string.list_factors()] = string.phase == 0 ? term.coefficient : -term.coefficient;
  }
  ThreadCluster cluster(std::make_shared<const Program>(program), make_cluster_options(2));
  EXPECT_EQ(decode_saved_operator(cluster.save_operator()), expected);
}

TEST(SavedFrameContentTest, RejectsInvalidText) {
  const auto program = compile_for_path(make_frame_test_job(), EnginePath::kOrbitRounds);
  OperatorFrame frame = make_operator_frame(*program, 0, 1, 0);
  const std::string text = encode_operator_frame(frame);
  EXPECT_EQ(decode_operator_frame(text).symmetry.elements, program->symmetry.elements);
  EXPECT_THROW(decode_operator_frame(""), std::runtime_error);
  EXPECT_THROW(decode_operator_frame(text.substr(0, text.size() / 2)), std::runtime_error);
  frame.conserved_terms = {{{static_cast<Mode>(frame.basis->modes.size())}, 1}};
  EXPECT_THAT([&] { decode_operator_frame(encode_operator_frame(frame)); },
              ::testing::ThrowsMessage<std::runtime_error>(::testing::HasSubstr("invalid mode index")));
}

// Workers of release 0.6.0 restore the checkpoints of this one during a rolling upgrade.
TEST(SavedFrameContentTest, StateHasTheFieldsThatThePreviousReleaseRequires) {
  ThreadCluster cluster(compile_for_path(make_frame_test_job(), EnginePath::kFullOperator), {});
  const nlohmann::json document = nlohmann::json::parse(cluster.save_operator().state);
  EXPECT_EQ(document.at("format_version"), 1);
  for (const char* name : {"step_index", "identity_coefficient", "ledger", "partial_gradient", "statistics", "result"})
    EXPECT_TRUE(document.contains(name)) << name;
}

}  // namespace
}  // namespace paulimesh
