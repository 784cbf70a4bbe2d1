#include "reference/engine_paths.h"

#include <stdexcept>

#include "compiler/symmetry/symmetry_finder.h"
#include "reference/random_jobs.h"

namespace paulimesh {

std::shared_ptr<const Program> compile_for_path(const Job& job, EnginePath path) {
  if (path == EnginePath::kFullOperator) return compile_without_orbits(job);
  auto program = std::make_shared<Program>(*compile_without_orbits(job));
  if (path == EnginePath::kOrbitRounds) program->round_path = RoundPath::kOrbitRounds;
  if (!job.use_symmetry) return program;
  find_symmetries(*program, path == EnginePath::kOrbitRounds ? LayerJoining::kAllowed : LayerJoining::kForbidden);
  if (program->symmetry.get_order() == 1) throw std::logic_error("the job has no symmetry");
  return program;
}

std::ostream& operator<<(std::ostream& stream, EnginePath path) {
  return stream << std::array{"full_operator", "orbit_rounds", "streamed_orbits"}.at(static_cast<size_t>(path));
}

}  // namespace paulimesh
