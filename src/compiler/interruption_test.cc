#include "compiler/interruption.h"

#include <gtest/gtest.h>

#include "compiler/passes/rotation_merging.h"
#include "compiler/passes/segment.h"
#include "compiler/resynthesis/block_circuit.h"

namespace paulimesh {
namespace {

class CompilerInterruptionTest : public testing::Test {
 protected:
  static constexpr uint32_t kQubitCount = 8;
  static constexpr uint32_t kGateCount = 100;

  CompilerInterruptionTest() {
    for (uint32_t index = 0; index < kGateCount; ++index) {
      const uint32_t qubit = index % (kQubitCount - 1);
      gates_.emplace_back(UnitaryGate{{{{{qubit, Pauli::kX}, {qubit + 1, Pauli::kZ}}, 0.3, {}}}});
    }
    for (const Gate& gate : gates_) gate_sequence_.push_back(&gate);
  }

  static size_t count_checks(const std::function<void()>& run_pass) {
    size_t check_count = 0;
    const std::function<void()> count_check = [&] { ++check_count; };
    const CompilerInterruptionScope scope(&count_check);
    run_pass();
    return check_count;
  }

  std::vector<Gate> gates_;
  std::vector<const Gate*> gate_sequence_;
};

TEST_F(CompilerInterruptionTest, LoweringChecksForEachGate) {
  EXPECT_GE(count_checks([&] { lower_gates(gate_sequence_, kQubitCount, {}); }), kGateCount);
}

TEST_F(CompilerInterruptionTest, MergingChecksForEachGate) {
  const Segment segment = lower_gates(gate_sequence_, kQubitCount, {});
  EXPECT_GE(count_checks([&] { merge_rotations(segment, {}); }), kGateCount);
}

TEST_F(CompilerInterruptionTest, BlockCollectionChecksForEachGate) {
  EXPECT_GE(count_checks([&] { collect_blocks(gates_, kQubitCount); }), kGateCount);
}

}  // namespace
}  // namespace paulimesh
