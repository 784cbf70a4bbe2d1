#pragma once

#include <complex>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "circuit/job_file/json_field.h"
#include "circuit/model/correlator.h"
#include "circuit/model/model.h"
#include "circuit/model/parse_options.h"

namespace paulimesh {

// What the correlators of a job need to know of its states and settings. The job's circuit and states are already read.
class CorrelatorContext {
 public:
  CorrelatorContext(const JsonField& root, const Job& job, const std::optional<Model>& model,
                    const ParseOptions& options, bool has_product_states, bool has_prepared_product_states)
      : root_(root),
        job_(job),
        model_(model),
        options_(options),
        has_product_states_(has_product_states),
        has_prepared_product_states_(has_prepared_product_states) {}

  [[nodiscard]] const JsonField& get_root() const { return root_; }
  [[nodiscard]] const Job& get_job() const { return job_; }
  [[nodiscard]] const ParseOptions& get_options() const { return options_; }
  [[nodiscard]] const std::optional<Model>& get_model() const { return model_; }
  [[nodiscard]] size_t get_state_count() const { return job_.initial_states.size(); }
  // Whether the job has the object `key`, and that has the member `member_key`.
  [[nodiscard]] bool has_nested_member(std::string_view key, std::string_view member_key) const;

  // Returns the field of the job that no correlator supports, or nothing.
  [[nodiscard]] std::optional<std::string> find_conflict() const;
  // Throws InvalidInput for such a field, or if `output_count` outputs exceed the limits. `feature` is a member of the
  // observable.
  void check_support(const JsonField& feature, size_t output_count) const;

  // Null unless all states are products.
  const std::shared_ptr<const std::vector<ProductState>>& get_product_states();
  // The same, but the products may also follow from a `prepare` whose gates act on single qubits.
  std::shared_ptr<const std::vector<ProductState>> get_prepared_product_states();
  // Returns Tr(rho left right) for the initial state with `state_index`.
  std::complex<double> compute_trace(size_t state_index, const SparsePauli& left, const SparsePauli& right = {});
  std::complex<double> compute_trace(size_t state_index, const PauliSum& left, const SparsePauli& right = {});

  // Whether the sites are nearest neighbors, or a term of a model that lists its terms joins them.
  bool are_neighbors(uint32_t first_site, uint32_t second_site);

  // Whether every step conserves the sum over all sites of the density, or of the spin along z.
  [[nodiscard]] bool conserves_density() const;
  [[nodiscard]] bool conserves_spin() const;
  // Returns the value of `charge`, a sum of single Z and the identity, if it has no variance in that state.
  std::optional<double> find_eigenvalue(size_t state_index, const PauliSum& charge);
  // Whether the state is a function of the conserved particle numbers.
  bool is_stationary(size_t state_index);

 private:
  const JsonField& root_;
  const Job& job_;
  const std::optional<Model>& model_;
  const ParseOptions& options_;
  bool has_product_states_;
  bool has_prepared_product_states_;
  std::shared_ptr<const std::vector<ProductState>> product_states_;
  std::shared_ptr<const std::vector<ProductState>> prepared_product_states_;
  std::optional<std::set<std::pair<uint32_t, uint32_t>>> neighbor_pairs_;
};

// Returns the 1-norm of the terms other than the identity.
double compute_traceless_norm(const PauliSum& sum);
double get_identity_coefficient(const PauliSum& sum);

}  // namespace paulimesh
