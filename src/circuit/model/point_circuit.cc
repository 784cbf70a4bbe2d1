#include "circuit/model/point_circuit.h"

#include <algorithm>
#include <iterator>

namespace paulimesh {

Job select_point_circuit(Job job, size_t point) {
  std::vector<std::vector<Gate>>& layers = job.circuit.layers;
  layers.resize(job.point_layer_counts.at(point));
  job.point_layer_counts.clear();
  if (job.circuit.has_layers) return job;
  for (size_t index = 1; index < layers.size(); ++index)
    std::ranges::move(layers[index], std::back_inserter(layers[0]));
  layers.resize(1);
  return job;
}

}  // namespace paulimesh
