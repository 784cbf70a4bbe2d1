#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "circuit/model/job.h"

namespace paulimesh {

struct InitialState;
struct Model;

// Sites of a map whose values follow from the propagation of the first. If the symmetry G of the circuit moves the
// first site to another, the other's value in the state rho is the first's in G+ rho G.
struct SiteClass {
  struct Member {
    size_t observable_index = 0;  // Before the sites were merged, which is the order of the result.
    std::string name;
    ObservableSummary summary;
    std::vector<uint32_t> state_indices;  // For each state of the job, its transform among the states below.
  };

  std::vector<Member> members;
  std::vector<std::string> initial_states;  // These two are as in Job.
  std::vector<std::shared_ptr<const PreparedState>> prepared_states;
};

// Returns the number of states in which the runs of `observable` are evaluated.
inline size_t count_evaluated_states(const Job& job, const Observable& observable) {
  return (observable.site_class ? observable.site_class->initial_states : job.initial_states).size();
}

// Returns the number of observables before the sites were merged.
size_t count_unmerged_observables(const Job& job);

// Replaces the equivalent sites of each map in the complete `job` by the first, with its SiteClass. `states` are
// those of the job file, or empty if a preparation circuit follows them.
void merge_equivalent_sites(const Model& model, std::span<const InitialState> states, Job& job);

}  // namespace paulimesh
