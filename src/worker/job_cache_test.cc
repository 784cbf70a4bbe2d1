#include "worker/job_cache.h"

#include <gtest/gtest.h>

#include "storage/simulated_file_system.h"

namespace paulimesh {
namespace {

TEST(JobCacheTest, LoadingAJobReleasesOnlyTheUnusedOnes) {
  constexpr uint64_t kLimitBytes = 64 << 20;
  const auto fetch_job = [](const std::string&, uint64_t) -> std::string {
    return R"({"qubits": 1, "initial_states": ["0"], "circuit": {"layers": [[{"pauli": "X0", "parameter": "a"}]]},
        "observable": [{"pauli": "Z0", "coefficient": 1}], "truncation": {"cutoff": 1e-3}, "parameters": [{"a": 1}]})";
  };
  SimulatedFileSystem disk;
  FileStore store(disk);
  WorkerContext context{{"worker", "", kLimitBytes}, {[] {}, fetch_job}, nullptr, store};
  Reservation other_memory(context.memory);
  other_memory.set_bytes(kLimitBytes / 2);
  JobCache cache(context);
  const auto used_job = cache.load_job("used", 0);
  ASSERT_GT(cache.load_job("finished", 0)->heap_bytes, 0);
  const auto new_job = cache.load_job("new", 0);
  EXPECT_EQ(context.memory.get_used_bytes(), other_memory.get_bytes() + used_job->heap_bytes + new_job->heap_bytes);
  EXPECT_EQ(cache.load_job("used", 0), used_job);
}

TEST(JobCacheTest, ReportsAFetchOnlyWhileItLasts) {
  JobCache* cache_pointer = nullptr;
  const auto fetch_job = [&](const std::string& job_id, uint64_t job_revision) -> std::string {
    EXPECT_TRUE(cache_pointer->is_fetching_job(job_id));
    EXPECT_FALSE(cache_pointer->is_fetching_job("other"));
    if (job_revision == 0) throw std::runtime_error("the leader is unreachable");
    return "{}";
  };
  SimulatedFileSystem disk;
  FileStore store(disk);
  WorkerContext context{{"worker", "", 64 << 20}, {[] {}, fetch_job}, nullptr, store};
  JobCache cache(context);
  cache_pointer = &cache;
  for (const uint64_t job_revision : {0, 1}) {
    EXPECT_ANY_THROW(cache.load_job("job", job_revision));
    EXPECT_FALSE(cache.is_fetching_job("job"));
  }
}

}  // namespace
}  // namespace paulimesh
