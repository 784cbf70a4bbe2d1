#include "engine/terms/factor_dictionary.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

TEST(FactorDictionaryTest, ConcurrentThreadsShareAllCodesBeforeItOverflows) {
  FactorDictionary dictionary;
  ThreadPool pool;
  pool.set_thread_count(4);
  pool.run_tasks(8, [&](size_t /*task_index*/, uint32_t /*thread_index*/) {
    for (int number = 1; number <= UINT8_MAX; ++number)
      EXPECT_EQ(dictionary.get_factor(dictionary.encode_factor(1.0 / number)), 1.0 / number);
  });
  EXPECT_FALSE(dictionary.has_overflowed());
  EXPECT_EQ(dictionary.encode_factor(-1), kNoFactorCode);
  EXPECT_TRUE(dictionary.has_overflowed());
}

}  // namespace
}  // namespace paulimesh
