#pragma once

#include <memory>
#include <string>
#include <vector>

#include "circuit/job_file/job_reader.h"
#include "compiler/compiler.h"
#include "reference/random_jobs.h"

namespace paulimesh {

inline std::shared_ptr<const Program> compile_with_budget(Job job, uint64_t max_term_count) {
  job.truncations.front().max_term_count = max_term_count;
  job.computes_corrections = true;
  return std::make_shared<Program>(compile_program(job, {}));
}

// An empty `initial_state` stands for the model's own.
inline Job parse_model_job(const std::string& model, const std::string& observable,
                           const std::string& initial_state = "") {
  const std::string state_field = initial_state.empty() ? "" : R"(, "initial_states": [")" + initial_state + R"("])";
  return parse_job(
      R"({"truncation": {"cutoff": 0}, "model": )" + model + R"(, "observable": )" + observable + state_field + "}",
      "test");
}

// Symmetric models of both algebras, with at most 8 qubits. Several have vanishing orbits.
inline std::vector<Job> list_small_model_jobs() {
  return {
      parse_model_job(R"({"type": "hubbard", "size": [2, 2], "interaction": 4, "time_step": 0.05, "steps": 9})",
                      R"({"quantity": "spin", "site": 0})"),
      parse_model_job(
          R"({"type": "hubbard", "size": [1, 3], "interaction": 8, "time_step": 0.1, "steps": 4, "order": 2})",
          R"({"quantity": "double_occupancy", "site": 1})"),
      parse_model_job(
          R"({"type": "hubbard", "size": [1, 4], "boundary": "periodic", "interaction": 2, "time_step": 0.06,
                          "steps": 8})",
          R"({"quantity": "energy"})"),
      parse_model_job(R"({"type": "ising", "size": [2, 3], "field": 1.5, "time_step": 0.04, "steps": 8})",
                      R"({"quantity": "spin", "site": 1})", "001+00"),
      parse_model_job(R"({"type": "heisenberg", "size": [1, 6], "boundary": "periodic", "time_step": 0.1, "steps": 6})",
                      R"({"quantity": "spin", "site": 2})", "01+r01")};
}

}  // namespace paulimesh
