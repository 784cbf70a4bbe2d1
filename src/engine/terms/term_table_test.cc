#include "engine/terms/term_table.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

// The parameter tells whether the store has separate columns.
class TermTableTest : public ::testing::TestWithParam<bool> {
 protected:
  static constexpr uint64_t kTermCount = 300000;

  void SetUp() override {
    if (GetParam()) table_.get_store().separate_columns();
    pool_.set_thread_count(3);
    table_.add_cursors();
    pool_.run_ranges(kTermCount, 1000, [&](size_t begin, size_t end, uint32_t thread_index) {
      for (size_t number = begin; number < end; ++number) {
        const std::array<double, kMaxColumnCount> columns = {static_cast<double>(number)};
        table_.store_term(make_key(number), columns.data(), thread_index);
      }
    });
    table_.ensure_index();
  }

  // The keys are of three size classes.
  static PackedKey make_key(uint64_t number) { return {{number + 1, 0, number % 2, number % 3 == 0 ? 1U : 0U}}; }

  [[nodiscard]] std::optional<double> find_coefficient(uint64_t number) const {
    const TermId id = table_.find_term(make_key(number), table_.get_format().hash_key(make_key(number)));
    return id == kNoTerm ? std::nullopt : std::optional(*table_.get_store().get_columns(id));
  }

  MemoryBudget budget_;
  ThreadPool pool_;
  TermTable table_{KeyFormat(256, Algebra::kPauli), kValueLayout, 0, UINT32_MAX, budget_, pool_};
};

TEST_P(TermTableTest, FindsExactlyTheStoredTerms) {
  EXPECT_EQ(table_.count_terms(), kTermCount);
  for (uint64_t number = 0; number < kTermCount; ++number) {
    ASSERT_EQ(find_coefficient(number), static_cast<double>(number));
    ASSERT_EQ(find_coefficient(number + kTermCount), std::nullopt);
  }
}

TEST_P(TermTableTest, CompactionKeepsTheRemainingTermsAndReleasesMemory) {
  const uint64_t full_bytes = budget_.get_used_bytes();
  table_.visit_blocks([&](TermId block, uint32_t) {
    std::vector<TermId> ids;
    table_.get_store().visit_block(block, [&](TermId id) {
      if (static_cast<uint64_t>(*table_.get_store().get_columns(id)) % 7 != 0) ids.push_back(id);
    });
    table_.erase_terms(ids);
  });
  table_.reclaim_slots();
  table_.ensure_index();
  EXPECT_LT(budget_.get_used_bytes(), full_bytes / 3);
  for (uint64_t number = 0; number < kTermCount; ++number) {
    ASSERT_EQ(find_coefficient(number), number % 7 == 0 ? std::optional(static_cast<double>(number)) : std::nullopt);
  }
}

TEST_P(TermTableTest, FactorCodesGiveWayWhenMemoryIsShort) {
  const uint64_t used_bytes = budget_.get_used_bytes();
  ASSERT_NE(table_.prepare_factor_codes(true), nullptr);
  EXPECT_GE(budget_.get_used_bytes(), used_bytes + kTermCount);
  FactorCode* code = table_.get_store().get_factor_code(table_.get_store().get_blocks().front());
  *code = 1;
  const uint64_t other_bytes = budget_.get_free_bytes();
  budget_.reserve_bytes(other_bytes);
  EXPECT_EQ(table_.prepare_factor_codes(true), nullptr);
  budget_.release_bytes(other_bytes);
  EXPECT_EQ(budget_.get_used_bytes(), used_bytes);
  EXPECT_EQ(*code, kNoFactorCode);
}

INSTANTIATE_TEST_SUITE_P(Layouts, TermTableTest, ::testing::Bool());

TEST(TermStoreTest, ExhaustedTermIdsAreAnIndexCeilingAndNoMemoryLimit) {
  MemoryBudget budget;
  TermStore store(KeyFormat(256, Algebra::kPauli), kValueLayout, budget, uint64_t{2} * kBlockSize);
  TermStore::Cursor cursor;
  for (uint32_t slot = 0; slot < 2 * kBlockSize; ++slot) store.allocate_slot(cursor, 0);
  EXPECT_THROW(store.allocate_slot(cursor, 0), IndexCeilingExceeded);
}

}  // namespace
}  // namespace paulimesh
