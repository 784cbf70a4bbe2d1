#include "coordinator/requests/cluster_limits.h"

#include <algorithm>

#include <fmt/format.h>

#include "circuit/model/text.h"
#include "circuit/sites/site_class.h"
#include "job/job_result.h"
#include "logging/control_characters.h"

namespace paulimesh {

void check_cluster_limits(const Job& job, std::string_view source_name) {
  // The leader keeps about 70 bytes for each finished run.
  constexpr size_t kMaxRunCount = 10'000'000;
  const size_t run_count = count_runs(job) / job.observables.size() * count_unmerged_observables(job);
  if (run_count > kMaxRunCount) {
    throw InvalidInput(
        fmt::format("{}: parameters x cutoffs x observables = {} exceeds the limit of {} points on a cluster",
                    source_name, run_count, kMaxRunCount));
  }
  // The parser lets the C1 controls pass, since stored jobs may contain them.
  const auto check_name = [&](const std::string& name) {
    if (has_control_character(name)) {
      throw InvalidInput(fmt::format("{}: the name {} contains a control character", source_name, quote_text(name)));
    }
  };
  check_name(job.name);
  std::ranges::for_each(job.parameter_names, check_name);
  std::ranges::for_each(job.observables, check_name, &Observable::name);
}

}  // namespace paulimesh
