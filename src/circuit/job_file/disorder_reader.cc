#include "circuit/job_file/disorder_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <utility>

namespace paulimesh {
namespace {

constexpr const char* kSeedParameterName = "seed";

// Returns the bits of numpy.random.RandomState(seed).uniform(-1, 1, count).
std::vector<double> draw_uniform_values(uint32_t seed, size_t count) {
  std::mt19937 generator(seed);
  std::vector<double> values(count);
  for (double& value : values) {
    const uint64_t high_bits = generator() >> 5;
    const uint64_t low_bits = generator() >> 6;
    value = static_cast<double>(high_bits << 26 | low_bits) * 0x1p-52 - 1;
  }
  return values;
}

void check_ensemble(const JsonField& root, const Disorder& disorder, const Job& job) {
  const JsonField model = root.get_member("model");
  const JsonField field = model.get_member("disorder");
  const JsonField seeds = field.get_member("seeds");
  if (const auto gradient = root.find_member("gradient"); gradient && gradient->get_boolean())
    seeds.throw_error(R"(an ensemble conflicts with "gradient"; give one "seed" in each job)");
  if (std::ranges::count(job.parameter_names, kSeedParameterName) != 0)
    seeds.throw_error(R"(the result's parameter "seed" is also a parameter of the job; rename that one)");
  const uint64_t point_count = job.parameter_points.size() * disorder.seed_count;
  const uint64_t point_bytes = (job.parameter_names.size() + disorder.site_values.size()) * sizeof(double);
  if (point_count > kMaxPointCount || point_count * point_bytes > kMaxUnrolledBytes) {
    seeds.throw_error(fmt::format("{} parameter points x {} seeds exceed the limit of {} points or {} bytes",
                                  job.parameter_points.size(), disorder.seed_count, kMaxPointCount, kMaxUnrolledBytes));
  }
}

}  // namespace

Disorder read_disorder(const JsonField& field, uint32_t site_count, ParameterTable& parameters) {
  field.check_object({"uniform", "seed", "seeds", "first_seed"});
  Disorder disorder;
  const JsonField half_width = field.get_member("uniform");
  disorder.half_width = half_width.is_object() ? parameters.read_expression(half_width) : half_width.get_number(0);
  if (disorder.half_width.terms.size() > kMaxParametersPerModelCoefficient)
    half_width.throw_unexpected(fmt::format("at most {} parameters", kMaxParametersPerModelCoefficient));
  if (field.select_key({"seed", "seeds"}) == "seed") {
    std::ignore = field.select_key({"seed", "first_seed"});
    const auto seed = field.get_member("seed").get_integer<uint32_t>(0, UINT32_MAX);
    for (const double value : draw_uniform_values(seed, site_count))
      disorder.site_values.push_back(disorder.half_width * value);
    return disorder;
  }
  disorder.seed_count = field.get_member("seeds").get_integer<uint32_t>(1, kMaxPointCount);
  if (const auto first_seed = field.find_member("first_seed"))
    disorder.first_seed = first_seed->get_integer<uint32_t>(0, UINT32_MAX - (disorder.seed_count - 1));
  for (uint32_t site = 0; site < site_count; ++site)
    disorder.site_values.emplace_back().terms.push_back({parameters.get_parameter_count() + site});
  return disorder;
}

void add_realizations(const JsonField& root, const Disorder& disorder, Job& job) {
  if (disorder.seed_count == 0) return;
  check_ensemble(root, disorder, job);
  job.parameter_names.resize(job.parameter_names.size() + disorder.site_values.size());
  job.parameter_names.emplace_back(kSeedParameterName);
  for (const std::vector<double>& point : std::exchange(job.parameter_points, {})) {
    const double half_width = disorder.half_width.compute_value(point);
    for (uint32_t index = 0; index < disorder.seed_count; ++index) {
      const uint32_t seed = disorder.first_seed + index;
      std::vector<double>& realization = job.parameter_points.emplace_back(point);
      realization.reserve(job.parameter_names.size());
      for (const double value : draw_uniform_values(seed, disorder.site_values.size()))
        realization.push_back(half_width * value);
      realization.push_back(seed);
    }
  }
}

}  // namespace paulimesh
