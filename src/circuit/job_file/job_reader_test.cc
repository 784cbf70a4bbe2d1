#include "circuit/job_file/job_reader.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "circuit/model/input_limits.h"

namespace paulimesh {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kBaseJob = R"({"qubits": 3, "circuit": {"layers": [[{"pauli": "X0", "angle": 0.1}]]},
  "observable": [{"pauli": "Z0", "coefficient": 1}], "initial_states": ["01+"], "truncation": {"cutoff": 0}})";

// Applies a JSON merge patch to the base job.
std::string make_job_text(std::string_view patch) {
  auto document = nlohmann::ordered_json::parse(kBaseJob);
  document.merge_patch(nlohmann::ordered_json::parse(patch));
  return document.dump();
}

std::string make_gate_patch(const std::string& gate) { return R"({"circuit": {"layers": [[], [)" + gate + "]]}}"; }

Job parse_patched_job(std::string_view patch) { return parse_job(make_job_text(patch), "job.json"); }

void expect_error(std::string_view text, const std::string& message) {
  EXPECT_THAT([&] { parse_job(text, "job.json"); }, ThrowsMessage<InvalidInput>(HasSubstr(message))) << text;
}

TEST(JobReaderTest, ReadsAllSettings) {
  const Job job = parse_patched_job(R"({"name": "quench", "priority": -2, "circuit": {"repeat": 8e1},
    "truncation": {"cutoff": [1e-3, 1e-4], "branch_cutoff": [0, 1e-5], "tolerance": 0.01, "max_weight": 5,
                   "max_xy_weight": 0, "max_majorana_length": 6},
    "resources": {"workers": 4, "partitions": 256, "partition_capacity": 1e6},
    "checkpoint": {"interval_layers": 20, "interval_seconds": 1.5, "copies": 3, "restart_timeout_seconds": 60,
                   "keep_operator": true}})");
  EXPECT_EQ(job.name, "quench");
  EXPECT_EQ(job.priority, -2);
  EXPECT_EQ(job.circuit.repeat, 80);
  EXPECT_THAT(job.parameter_points, ElementsAre(ElementsAre()));
  EXPECT_THAT(
      job.truncations,
      ElementsAre(testing::FieldsAre(1e-3, 0, testing::FieldsAre(5, 0, 6), std::nullopt, CutoffRule::kGates),
                  testing::FieldsAre(1e-4, 1e-5, testing::FieldsAre(5, 0, 6), std::nullopt, CutoffRule::kGates)));
  EXPECT_EQ(job.convergence_tolerance, 0.01);
  EXPECT_THAT(job.resources, testing::FieldsAre(4, 256, 1'000'000));
  EXPECT_THAT(job.checkpoint, testing::FieldsAre(20, 1.5, 3, 60, true));
}

TEST(JobReaderTest, BranchCutoffDefaultsToCutoff) {
  EXPECT_EQ(parse_patched_job(R"({"truncation": {"cutoff": 1e-3}})").truncations[0].branch_cutoff, 1e-3);
}

TEST(JobReaderTest, OmittedRuleIsAutomaticUnlessASettingConflicts) {
  const auto read_rule = [](std::string_view patch) { return parse_patched_job(patch).truncations.back().rule; };
  EXPECT_EQ(read_rule(R"({"truncation": {"cutoff": 1e-6}})"), CutoffRule::kAutomatic);
  EXPECT_EQ(read_rule(R"({"resources": {"partition_capacity": 9}})"), CutoffRule::kAutomatic);
  EXPECT_EQ(read_rule(R"({"truncation": {"cutoff": [1e-6], "branch_cutoff": 1e-6}})"), CutoffRule::kAutomatic);
  EXPECT_EQ(read_rule(R"({"truncation": {"cutoff": 1e-6, "rule": "layers"}})"), CutoffRule::kLayers);
  for (const char* patch :
       {R"({"truncation": {"cutoff": 1e-6, "rule": "gates"}})", R"({"truncation": {"cutoff": [1e-5, 1e-6]}})",
        R"({"truncation": {"cutoff": 1e-6, "branch_cutoff": 0}})", R"({"truncation": {"max_weight": 2}})",
        R"({"truncation": null, "accuracy": {"tolerance": 1e-3}})",
        R"({"circuit": {"layers": [[{"pauli": "X0", "parameter": "a"}]]}, "parameters": [{"a": 1}], "gradient": true})",
        R"({"circuit": {"layers": [[{"noise": "depolarizing", "qubits": [0], "probability": 0.1}]]}})"}) {
    EXPECT_EQ(read_rule(patch), CutoffRule::kGates) << patch;
  }
}

TEST(JobReaderTest, OmittedRuleIsSingleGatesInArithmetic8) {
  ParseOptions options;
  options.arithmetic_version = 8;
  EXPECT_EQ(parse_job(kBaseJob, "job.json", options).truncations[0].rule, CutoffRule::kGates);
}

TEST(JobReaderTest, ReadsTermBudget) {
  const Job job = parse_patched_job(R"({"truncation": {"cutoff": null, "max_terms": 1e6}})");
  EXPECT_THAT(job.truncations, ElementsAre(testing::FieldsAre(0, 0, testing::_, 1'000'000, CutoffRule::kGates)));
  EXPECT_TRUE(job.computes_corrections);
}

TEST(JobReaderTest, ReadsLinearAnglesAndPointsInAnyOrder) {
  const Job job = parse_patched_job(R"({"parameters": [{"a": 1, "b": 2}, {"b": 4, "a": 3}], "circuit": {"layers": null,
    "gates": [{"pauli": "X0", "parameter": "b", "scale": 0.5},
              {"gate": "rz", "qubits": [1], "angles": [{"parameters": {"b": -2, "a": 3}, "offset": 0.1}]}]}})");
  EXPECT_FALSE(job.circuit.has_layers);
  EXPECT_THAT(job.parameter_names, ElementsAre("a", "b"));
  EXPECT_THAT(job.parameter_points, ElementsAre(ElementsAre(1, 2), ElementsAre(3, 4)));
  EXPECT_THAT(std::get<UnitaryGate>(job.circuit.layers[0][0]).rotations[0].parameter_terms,
              ElementsAre(ParameterTerm{1, 0.5}));
  const Rotation& rotation = std::get<UnitaryGate>(job.circuit.layers[0][1]).rotations[0];
  EXPECT_EQ(rotation.constant, 0.1);
  EXPECT_THAT(rotation.parameter_terms, ElementsAre(ParameterTerm{0, 3}, ParameterTerm{1, -2}));
}

TEST(JobReaderTest, SequenceFormsOneGate) {
  const Job job = parse_patched_job(make_gate_patch(R"({"sequence": [{"gate": " CX ", "qubits": [0, 1]},
    {"pauli": "Y2", "angle": 1}]}, {"pauli": "I", "angle": 1})"));
  ASSERT_EQ(job.circuit.layers[1].size(), 1);
  const std::vector<Rotation>& rotations = std::get<UnitaryGate>(job.circuit.layers[1][0]).rotations;
  ASSERT_EQ(rotations.size(), 4);
  EXPECT_EQ(format_pauli(rotations.back().generator), "Y2");
}

TEST(JobReaderTest, NormalizesAndMergesTerms) {
  const Job job = parse_job("\xEF\xBB\xBF\r\n" + make_job_text(R"({"initial_states": [" R l 0"], "observable": [
    {"pauli": "  z2\tx 0 ", "coefficient": 1}, {"pauli": "X0I1Z2", "coefficient": 2}, {"pauli": "", "coefficient": 4},
    {"pauli": " i ", "coefficient": 1}, {"pauli": "Y1", "coefficient": 1}, {"pauli": "y1", "coefficient": -1}]})"),
                            "job.json");
  EXPECT_THAT(job.initial_states, ElementsAre("rl0"));
  EXPECT_THAT(job.observables[0].terms,
              ElementsAre(testing::FieldsAre(SparsePauli{}, 5),
                          testing::FieldsAre(SparsePauli{{0, Pauli::kX}, {2, Pauli::kZ}}, 3)));
}

TEST(JobReaderTest, NamesFieldAndValueOfInvalidJobs) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"truncation": {"cutof": 1e-6}})", "truncation.cutof: unknown field with value 1e-06"},
      {R"({"truncation": {"cutoff": null}})", R"(truncation: missing field "cutoff")"},
      {R"({"truncation": {"cutoff": "0"}})", R"(truncation.cutoff: expected a number, got "0")"},
      {R"({"truncation": {"cutoff": -1}})", "truncation.cutoff: expected a number from 0 to 1e+100, got -1"},
      {R"({"truncation": {"cutoff": [0, 1]}})", "truncation.cutoff[1]: 1 would remove every non-identity term"},
      {R"({"truncation": {"cutoff": [0, 0]}})", "truncation.cutoff[1]: cutoff 0 is repeated"},
      {R"({"truncation": {"tolerance": 0.1}})", "truncation.tolerance: requires a list"},
      {R"({"truncation": {"branch_cutoff": [0, 0]}})", "truncation.branch_cutoff: expected an array of length 1"},
      {R"({"observable": [{"pauli": "I", "coefficient": 1e100}, {"pauli": "Z0", "coefficient": 1e-300}]})",
       "observable: the identity's coefficient 1e+100 exceeds 1e+200 times"},
      {R"({"qubits": 4097})", "qubits: expected an integer from 1 to 4096, got 4097"},
      {R"({"qubits": 2.5})", "qubits: expected an integer from 1 to 4096, got 2.5"},
      {R"({"gradient": true, "checkpoint": {"keep_operator": true}})", "gradient: true rewinds the operator"},
      {R"({"gradient": 1})", "gradient: expected true or false, got 1"},
      {R"({"name": "a\nb"})", "name: expected a name"},
      {R"({"initial_states": ["01"]})", R"(initial_states[0]: "01" has 2 characters; expected 3)"},
      {R"({"initial_states": ["012"]})", R"(initial_states[0]: character 2 of "012" is "2")"},
      {R"({"observable": []})", "observable: expected an array of 1 to"},
      {R"({"observable": {"quantity": "energy"}})", R"(observable.quantity: "energy" requires a job with a "model")"},
      {R"({"observables": []})", R"(observables: cannot be combined with "observable")"},
      {R"({"observable": null, "observables": [{"name": "a", "terms": [{"pauli": "Z0", "coefficient": 1}]},
                                              {"name": "a", "terms": [{"pauli": "Z1", "coefficient": 1}]}]})",
       R"(observables[1]: the name "a" is repeated)"},
      {R"({"parameters": [{"a": 1}]})", R"(parameters[0].a: parameter "a" is not used)"},
      {R"({"parameters": [{"a": 1}, {}]})", R"(parameters[1]: missing parameter "a")"},
      {R"({"parameters": [{}, {"a b": 1}]})", R"(parameters[1]["a b"]: the parameter is missing from parameters[0])"},
      {R"({"checkpoint": {"copies": 1}})", "checkpoint.copies: expected an integer from 2"},
      {R"({"circuit": {"layers": null, "qasm": "a.qasm"}})", "circuit.qasm: a submitted job cannot refer to the file"},
      {R"({"circuit": {"layers": null, "qasm_source": "qreg q[2];"}})",
       R"(circuit.qasm_source: "qreg q[2];" declares 2)"},
  };
  for (const auto& [patch, message] : cases) expect_error(make_job_text(patch), "job.json: " + message);
}

TEST(JobReaderTest, NamesFieldAndValueOfInvalidGates) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"pauli": "X0 Z0", "angle": 1})", R"(.pauli: qubit 0 is repeated in "X0 Z0")"},
      {R"({"pauli": "X3", "angle": 1})", R"(.pauli: qubit 3 in "X3" is out of range)"},
      {R"({"pauli": "X4294967296", "angle": 1})", ".pauli: qubit 4294967296 in"},
      {R"({"pauli": "XZ", "angle": 1})", ".pauli: expected letters X, Y or Z"},
      {R"({"pauli": "X-1", "angle": 1})", ".pauli: expected letters X, Y or Z"},
      {R"({"pauli": "X0"})", R"(: expected an object with one of the fields "angle", "parameter")"},
      {R"({"pauli": "X0", "angle": 1e300})", ".angle: expected a number from -1e+100 to 1e+100, got 1e+300"},
      {R"({"pauli": "X0", "angle": 1, "scale": 2})", R"(.scale: requires "parameter")"},
      {R"({"pauli": "X0", "angle": 1, "parameter": "a"})", R"(.parameter: cannot be combined with "angle")"},
      {R"({"pauli": "X0", "parameter": "a"})", R"(.parameter: parameter "a" has no value)"},
      {R"({"gate": "cnot", "qubits": [0, 1]})", R"(.gate: unknown gate "cnot")"},
      {R"({"gate": "cx", "qubits": [1, 1]})", ".qubits: qubit 1 is repeated in [1,1]"},
      {R"({"gate": "cx", "qubits": [0]})", ".qubits: expected an array of length 2, got [0]"},
      {R"({"gate": "h", "qubits": [3]})", ".qubits[0]: expected an integer from 0 to 2, got 3"},
      {R"({"gate": "h", "qubits": [0], "angles": [1]})", ".angles: expected an array of length 0, got [1]"},
      {R"({"gate": "rz", "qubits": [0]})", R"(: missing field "angles")"},
      {R"({"noise": "thermal"})", R"(.noise: expected one of "depolarizing")"},
      {R"({"noise": "depolarizing", "qubits": [0], "probability": 2})", ".probability: expected a number from 0 to 1"},
      {R"({"noise": "pauli", "errors": [{"pauli": "X0", "probability": 1}, {"pauli": "I", "probability": 0.5}]})",
       ".errors: the probabilities sum to 1.5"},
  };
  for (const auto& [gate, message] : cases) {
    expect_error(make_job_text(make_gate_patch(gate)), "job.json: circuit.layers[1][0]" + message);
  }
}

TEST(JobReaderTest, LocatesJsonErrors) {
  expect_error("", "job.json: invalid JSON (UTF-8) at line 1, column 1");
  expect_error("{\"a\": [1,\n NaN]}", R"(job.json: a[1]: invalid JSON (UTF-8) at line 2, column 2, near " NaN]}")");
  expect_error(R"({"a": {"b": 1e999}})", "job.json: a.b: invalid JSON");
  expect_error(R"({"a": 100000000000000000000})",
               R"(job.json: a: the integer "100000000000000000000" exceeds 64 bits)");
  expect_error(R"({"qubits": 1, "qubits": 2})", "job.json: qubits: duplicate field with value 2");
  expect_error(R"({"parameters": [{"a": 1, "a": 2}]})", "job.json: parameters[0].a: duplicate field with value 2");
  expect_error(std::string(100'000, '[') + std::string(100'000, ']'), "nesting exceeds the limit of 32 levels");
}

TEST(JobReaderTest, LimitsResultSize) {
  const nlohmann::json patch = {{"initial_states", std::vector<std::string>(101, "000")},
                                {"circuit", {{"repeat", kMaxRepeat}}}};
  expect_error(make_job_text(patch.dump()), "1 x 1 x 1 x 101 x 1000000 exceeds the limit");
}

class JobFileTest : public testing::Test {
 protected:
  void SetUp() override { std::filesystem::create_directories(directory_); }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  std::filesystem::path write_file(const std::string& name, std::string_view text) {
    std::ofstream(directory_ / name, std::ios::binary) << text;
    return directory_ / name;
  }

 private:
  std::filesystem::path directory_ = testing::TempDir() + "job_file_test_" + std::to_string(getpid());
};

TEST_F(JobFileTest, BundlesQasmRelativeToJobFile) {
  const auto path =
      write_file("job.json", make_job_text(R"({"circuit": {"layers": null, "qasm": "a.qasm", "repeat": 2}})"));
  EXPECT_THAT([&] { read_job_file(path); }, ThrowsMessage<InvalidInput>(HasSubstr("a.qasm: cannot read the file")));
  write_file("a.qasm", "qreg q[3];\nunknown q;");
  EXPECT_THAT([&] { bundle_job_file(path); }, ThrowsMessage<InvalidInput>(HasSubstr("a.qasm: line 2")));

  write_file("a.qasm", "\xEF\xBB\xBFOPENQASM 2.0;\r\n// Latin-1: \xE9\r\nqreg q[3];\r\nh q;\r\n");
  for (const Job& job : {read_job_file(path), parse_job(bundle_job_file(path), "bundle")}) {
    EXPECT_FALSE(job.circuit.has_layers);
    EXPECT_EQ(job.circuit.repeat, 2);
    EXPECT_THAT(job.circuit.layers, ElementsAre(testing::SizeIs(3)));
  }
}

TEST(JobReaderTest, ReadsStandardInput) {
  std::stringbuf buffer(make_job_text(R"({"qubits": 0})"));
  std::streambuf* const original_buffer = std::cin.rdbuf(&buffer);
  EXPECT_THAT([] { read_job_file("-"); }, ThrowsMessage<InvalidInput>(HasSubstr("standard input: qubits: expected")));
  std::cin.rdbuf(original_buffer);
}

TEST_F(JobFileTest, RefusesOversizedFile) {
  const auto path = write_file("job.json", kBaseJob);
  std::filesystem::resize_file(path, kMaxInputBytes + 1);
  EXPECT_THAT([&] { read_job_file(path); }, ThrowsMessage<InvalidInput>(HasSubstr("exceeds the limit of 256 MiB")));
}

}  // namespace
}  // namespace paulimesh
