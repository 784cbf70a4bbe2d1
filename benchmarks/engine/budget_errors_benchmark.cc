// Runs a job with ascending term budgets. After each, it prints the first state's estimates and error bars as a JSON
// line.

#include <cstdio>
#include <exception>
#include <span>
#include <string>

#include <fmt/format.h>

#include "circuit/job_file/job_reader.h"
#include "reference/budget_levels.h"

int main(int argument_count, char** argument_values) {
  const std::span arguments(argument_values, argument_count);
  try {
    if (arguments.size() < 4) throw std::invalid_argument("usage: budget_errors_benchmark JOB THREADS BUDGET...");
    paulimesh::BudgetLevelRunner runner(paulimesh::read_job_file(arguments[1]), std::stoul(arguments[2]));
    for (const char* const argument : arguments.subspan(3)) {
      const uint64_t max_term_count = std::stoull(argument);
      const bool is_corrected = !runner.run_level(max_term_count).corrections.empty();
      const paulimesh::ErrorEstimates estimates = runner.estimate_errors();
      const nlohmann::json line{{"max_terms", max_term_count},
                                {"is_corrected", is_corrected},
                                {"estimates", estimates.estimates.front()},
                                {"errors", estimates.errors.front()}};
      fmt::print("{}\n", line.dump());
      std::fflush(stdout);
    }
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
