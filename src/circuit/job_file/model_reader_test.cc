#include <fmt/format.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "circuit/job_file/job_reader.h"

namespace paulimesh {
namespace {

using testing::ElementsAre;

// tests/input/test_hubbard_model.py compares the dynamics and the quantities with OpenFermion's.
Job parse_model_job(std::string_view patch) {
  auto document = nlohmann::json::parse(R"({"observable": {"quantity": "energy"}, "truncation": {"cutoff": 0},
    "model": {"type": "hubbard", "size": [2, 2], "interaction": 4, "time_step": 0.125, "steps": 3}})");
  document.merge_patch(nlohmann::json::parse(patch));
  return parse_job(document.dump(), "job.json");
}

std::vector<std::string> format_layers(const Circuit& circuit) {
  std::vector<std::string> layers;
  for (const std::vector<Gate>& layer : circuit.layers) {
    std::string& text = layers.emplace_back();
    for (const Gate& gate : layer) {
      const Rotation& rotation = std::get<UnitaryGate>(gate).rotations.at(0);
      text += fmt::format("{}: {}; ", format_pauli(rotation.generator), rotation.constant);
    }
  }
  return layers;
}

TEST(ModelReaderTest, GeneratesLayersInDocumentedOrder) {
  const Job job = parse_model_job(R"({"model": {"size": [2, 1], "potentials": [0, 8]}})");
  EXPECT_EQ(job.qubit_count, 4);
  EXPECT_EQ(job.circuit.repeat, 3);
  EXPECT_EQ(job.time_step, 0.125);
  EXPECT_THAT(job.initial_states, ElementsAre("1001"));
  EXPECT_THAT(format_layers(job.circuit), ElementsAre("X0 X1: -0.125; Y0 Y1: -0.125; X2 X3: -0.125; Y2 Y3: -0.125; ",
                                                      "", "Z0 Z2: 0.25; Z1 Z3: 0.25; Z1: -1; Z3: -1; "));
}

TEST(ModelReaderTest, ReadsSeveralOccupations) {
  const Job job = parse_model_job(R"({"model": {"occupations": ["Neel", {"up": [[1, 0], 0], "down": []}]}})");
  EXPECT_THAT(job.initial_states, ElementsAre("10010110", "10100000"));
}

TEST(ModelReaderTest, NamesFieldAndValueOfInvalidModels) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"qubits": 8})", R"(qubits: cannot be combined with "model")"},
      {R"({"model": {"size": [64, 33]}})", "model.size: expected at most 2048 sites, got [64,33]"},
      {R"({"model": {"boundary": ["open", "closed"]}})", R"(model.boundary[1]: expected one of "open", "periodic")"},
      {R"({"model": {"potentials": [1]}})", "model.potentials: expected an array of length 4, got [1]"},
      {R"({"model": {"order": 4}})", "model.order: expected an integer from 1 to 2, got 4"},
      {R"({"model": {"occupations": {"up": [1, [0, 1]], "down": []}}})",
       "model.occupations.up[1]: site [0,1] is repeated"},
      {R"({"observable": {"quantity": "density", "site": [2, 0]}})",
       "observable.site[0]: expected an integer from 0 to 1"},
      {R"({"observable": {"quantity": "current", "sites": [0, 3]}})",
       "observable.sites: expected two sites that a hopping"},
      {R"({"observable": {"site": 0}})", "observable.site: unknown field"},
      {R"({"model": {"hopping": {"parameter": "t"}}, "parameters": [{"t": 1}], "gradient": true})",
       R"(observable.quantity: "energy" conflicts with "gradient" if the model has parameters)"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { parse_model_job(test_case.first); },
                testing::ThrowsMessage<InvalidInput>(testing::HasSubstr("job.json: " + test_case.second)));
  }
}

}  // namespace
}  // namespace paulimesh
