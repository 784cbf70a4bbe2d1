#pragma once

#include <array>
#include <optional>

#include "circuit/job_file/json_field.h"
#include "circuit/job_file/state_model_reader.h"
#include "circuit/model/model.h"
#include "circuit/model/parse_options.h"
#include "circuit/states/slater_determinant.h"

namespace paulimesh {

// Reads each field "fermi_sea" of one job. `root` and `model` must outlive it.
class FermiSeaReader {
 public:
  FermiSeaReader(const JsonField& root, const Model& model, const ParseOptions& options)
      : root_(root), model_(model), options_(options), model_reader_(root, options) {}

  // Returns the states of spin up and of spin down.
  std::array<FermiSea, 2> read_fermi_seas(const JsonField& field);

 private:
  [[nodiscard]] bool includes_potentials(const JsonField& field) const;
  // Returns the model with the hopping of the state, if that differs from the job's.
  std::optional<Model> read_state_model(const JsonField& field, bool depends_on_hopping_magnitude);

  const JsonField& root_;
  const Model& model_;
  ParseOptions options_;
  StateModelReader model_reader_;
  FermiSeaSolver solver_;
};

}  // namespace paulimesh
