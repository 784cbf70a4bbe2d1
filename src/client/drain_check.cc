#include "client/drain_check.h"

#include <algorithm>

#include <fmt/format.h>

#include "circuit/model/job.h"

namespace paulimesh {

void check_drain_is_possible(const nlohmann::ordered_json& workers, const std::set<std::string>& names) {
  std::set<std::string> machines;
  std::set<std::string> remaining_machines;
  std::string holder_name;
  for (const nlohmann::ordered_json& worker : workers) {
    const std::string name = worker.at("name");
    const std::string machine = worker.at("machine");
    const std::string state = worker.at("state");
    machines.insert(machine);
    if (names.contains(name)) {
      if (worker.at("file_count") != 0 && state != "drained") holder_name = name;
    } else if (state != "draining" && state != "drained") {
      remaining_machines.insert(machine);  // One that is down may return.
    }
  }
  const size_t required_count = std::min<size_t>(machines.size(), 2);
  if (holder_name.empty() || remaining_machines.size() >= required_count) return;
  throw InvalidInput(fmt::format(
      "worker {} cannot be drained: its files need copies on {} other machines, but {} would be in service. "
      "Add or undrain a worker, or delete the jobs that have files",
      holder_name, required_count, remaining_machines.size()));
}

}  // namespace paulimesh
