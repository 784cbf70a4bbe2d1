#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "accuracy/propagation_factory.h"
#include "circuit/job_file/job_reader.h"
#include "compiler/compiler.h"

namespace paulimesh {

// For tests: runs a job without workers, to `step_index` or to the end.
struct ReferenceRun {
  explicit ReferenceRun(const std::string& job_text, uint64_t step_index = UINT64_MAX)
      : propagation(create_propagation(std::make_shared<Program>(compile_program(parse_job(job_text, "test"), {})), {},
                                       budget)) {
    propagation->load_observable();
    while (!propagation->is_finished() && propagation->get_progress().step_index < step_index)
      propagation->advance_step();
  }

  MemoryBudget budget;
  std::unique_ptr<Propagation> propagation;
};

}  // namespace paulimesh
