#include "job/job_result.h"

namespace paulimesh {

EngineOptions make_engine_options(const Job& job) {
  EngineOptions options;
  options.partition_count = job.resources.partitions.value_or(kDefaultPartitionCount);
  options.partition_capacity = job.resources.partition_capacity;
  return options;
}

}  // namespace paulimesh
