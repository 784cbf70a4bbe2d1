#include <atomic>
#include <functional>
#include <optional>
#include <random>

#include <gtest/gtest.h>

#include "reference/engine_paths.h"
#include "reference/hubbard_quench.h"
#include "reference/random_jobs.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

// Returns the messages that arrive instead of `message`.
using Fault = std::function<std::vector<std::string>(std::string message, std::mt19937_64& random)>;

// Each run applies one fault to one of the messages from rank 1 to rank 0.
class MessageFaultTest : public ::testing::TestWithParam<EnginePath> {
 protected:
  static constexpr uint64_t kRunCount = 16;

  static std::shared_ptr<const Program> make_program() {
    if (GetParam() != EnginePath::kFullOperator)
      return compile_for_path(make_hubbard_job({.size = 3, .time_step = 0.2, .step_count = 2}, 0.01), GetParam());
    RandomJobOptions options;
    options.layer_count = 3;
    options.cutoff = 0.01;
    return compile_without_orbits(make_random_job(options, 5));
  }

  // Applies `fault` to the message with `fault_index`, and to any with `fault_payload`. Returns the payloads of the
  // messages from rank 1 to rank 0, which lack the checksums.
  std::vector<std::string> run_with_fault(const Fault& fault, uint64_t fault_index,
                                          const std::optional<std::string>& fault_payload = std::nullopt) {
    std::mt19937_64 random(fault_index);
    std::vector<std::string> payloads;
    ThreadClusterOptions options = make_cluster_options(3);
    options.engine.use_random_hash = true;
    options.message_filter = [&](uint32_t sender, uint32_t receiver, std::string message) {
      if (sender != 1 || receiver != 0) return std::vector<std::string>{std::move(message)};
      payloads.push_back(message.substr(0, message.size() - sizeof(uint64_t)));
      const bool has_fault = payloads.size() - 1 == fault_index || payloads.back() == fault_payload;
      return has_fault ? fault(std::move(message), random) : std::vector<std::string>{std::move(message)};
    };
    run_program(program_, options);
    return payloads;
  }

  // A duplicate of the last message is never received, so `unread_count` messages at the end are exempt.
  void expect_no_result(const Fault& fault, uint64_t unread_count = 0) {
    const std::vector<std::string> payloads = run_with_fault(fault, UINT64_MAX);
    ASSERT_GT(payloads.size(), kRunCount);
    if (unread_count == 0) {
      EXPECT_THROW(run_with_fault(fault, UINT64_MAX, payloads.back()), std::runtime_error);
    }
    for (uint64_t run = 0; run < kRunCount; ++run) {
      // The number of messages depends on timing. A run may return a result only if it had too few for the fault.
      const auto run_until_fault = [&] {
        for (uint64_t message_count = payloads.size();;) {
          const uint64_t fault_index = run * (message_count - unread_count - 1) / (kRunCount - 1);
          message_count = run_with_fault(fault, fault_index).size();
          ASSERT_LE(message_count, fault_index + unread_count) << "the fault had no effect";
        }
      };
      EXPECT_THROW(run_until_fault(), std::runtime_error) << "run " << run;
    }
  }

  std::shared_ptr<const Program> program_ = make_program();
};

TEST_P(MessageFaultTest, DroppedMessage) {
  expect_no_result(
      [](const std::string& /*message*/, std::mt19937_64& /*random*/) { return std::vector<std::string>{}; });
}

TEST_P(MessageFaultTest, DuplicatedMessage) {
  expect_no_result(
      [](const std::string& message, std::mt19937_64& /*random*/) { return std::vector<std::string>(2, message); }, 1);
}

TEST_P(MessageFaultTest, FlippedBit) {
  expect_no_result([](std::string message, std::mt19937_64& random) {
    if (message.empty()) message.push_back(0);
    char& byte = message[random() % message.size()];
    byte = static_cast<char>(byte ^ 1 << random() % 8);
    return std::vector<std::string>{message};
  });
}

TEST_P(MessageFaultTest, ChangedLength) {
  expect_no_result([](std::string message, std::mt19937_64& random) {
    message.resize(message.empty() || random() % 4 == 0 ? message.size() + 8 : random() % message.size());
    return std::vector<std::string>{message};
  });
}

TEST_P(MessageFaultTest, CancelledRunIsInterrupted) {
  std::atomic<bool> cancelled = false;
  ThreadClusterOptions options = make_cluster_options(2);
  options.engine.cancelled = &cancelled;
  ThreadCluster cluster(program_, options);
  cluster.advance_steps(1);
  cancelled = true;
  EXPECT_THROW(cluster.finish_run(), Interrupted);
}

INSTANTIATE_TEST_SUITE_P(EnginePaths, MessageFaultTest, ::testing::ValuesIn(kEnginePaths),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace paulimesh
