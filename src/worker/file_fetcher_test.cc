#include "worker/file_fetcher.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "net/listener.h"
#include "storage/file_server.h"
#include "storage/simulated_file_system.h"

namespace paulimesh {
namespace {

TEST(FileFetcherTest, WaitsForABusyHolderButNotForAnAbsentFile) {
  SimulatedFileSystem disk;
  FileStore store(disk);
  const auto writer = store.create_file("a");
  writer->append_record(compress_record("content"));
  FileServer busy_server(store, 0);
  FileServer server(store, 16);
  std::atomic<int> request_count = 0;
  const Listener listener("127.0.0.1:0", nullptr, [&](Connection connection, const Frame& request) {
    (++request_count <= 12 ? busy_server : server).handle_request(std::move(connection), request);
  });
  const WorkerAddress holder{"holder", fmt::format("127.0.0.1:{}", listener.get_port())};
  std::vector<std::string> messages;
  const FileFetcher fetcher{.wait = {std::chrono::seconds(60)},
                            .report_wait = [&](const std::string& message) { messages.push_back(message); }};
  FileLocation location{store.commit_file(*writer), {holder}};
  EXPECT_EQ(fetcher.read_content(location), "content");
  ASSERT_EQ(messages.size(), 13);
  EXPECT_TRUE(messages.front().starts_with("waiting for holder"));
  EXPECT_EQ(messages.back(), "");
  location.file.name = "absent";
  EXPECT_THROW(std::ignore = fetcher.read_content(location), FileUnavailable);
}

TEST(FileFetcherTest, ConcurrentCopiesReadAheadOnlyWithinTheWorkersMemory) {
  constexpr uint64_t kRangeBytes = 8 << 20;
  EXPECT_FALSE(ReadAheadBudget(48 << 20).reserve_ranges(kRangeBytes));
  ReadAheadBudget budget(uint64_t{3} << 29);
  std::optional<Reservation> reservation = budget.reserve_ranges(kRangeBytes);
  EXPECT_TRUE(reservation);
  EXPECT_FALSE(budget.reserve_ranges(kRangeBytes));
  reservation.reset();
  EXPECT_TRUE(budget.reserve_ranges(kRangeBytes));
}

TEST(FileFetcherTest, LaterReadsTryAFailedHolderLast) {
  SimulatedFileSystem disk;
  FileStore store(disk);
  const auto writer = store.create_file("a");
  writer->append_record(compress_record("content"));
  FileServer server(store, 16);
  std::atomic<int> failed_request_count = 0;
  const Listener failing_listener("127.0.0.1:0", nullptr,
                                  [&](const Connection&, const Frame&) { ++failed_request_count; });
  const Listener listener("127.0.0.1:0", nullptr, [&](Connection connection, const Frame& request) {
    server.handle_request(std::move(connection), request);
  });
  const FileLocation location{store.commit_file(*writer),
                              {{"first", fmt::format("127.0.0.1:{}", failing_listener.get_port())},
                               {"second", fmt::format("127.0.0.1:{}", listener.get_port())}}};
  const FileFetcher fetcher{.wait = {std::chrono::seconds(60)}};
  for (int read_index = 0; read_index < 3; ++read_index) EXPECT_EQ(fetcher.read_content(location), "content");
  EXPECT_EQ(failed_request_count, 1);
}

TEST(FileFetcherTest, ParallelRangesArriveInOrderAlsoIfTheFirstHolderFails) {
  constexpr uint64_t kRangeBytes = 1000;
  SimulatedFileSystem disk;
  FileStore store(disk);
  const auto writer = store.create_file("a");
  std::vector<std::string> expected_records;
  uint64_t expected_bytes = 0;
  // Some records are longer than a range.
  for (size_t index = 1; index < 40; ++index) {
    writer->append_record(expected_records.emplace_back(index * index, static_cast<char>(index)));
    expected_bytes += index * index;
  }
  const FileReference file = store.commit_file(*writer);
  FileServer server(store, 16);
  std::atomic<int> remaining_request_count = 0;
  const Listener first_listener("127.0.0.1:0", nullptr, [&](Connection connection, const Frame& request) {
    if (remaining_request_count-- > 0) server.handle_request(std::move(connection), request);
  });
  const Listener second_listener("127.0.0.1:0", nullptr, [&](Connection connection, const Frame& request) {
    server.handle_request(std::move(connection), request);
  });
  const FileLocation location{file,
                              {{"first", fmt::format("127.0.0.1:{}", first_listener.get_port())},
                               {"second", fmt::format("127.0.0.1:{}", second_listener.get_port())}}};
  const FileFetcher fetcher{.wait = {std::chrono::seconds(60)}};
  for (const int request_count : {1000, 7, 0}) {
    remaining_request_count = request_count;
    std::vector<std::string> records;
    std::atomic<uint64_t> reported_bytes = 0;
    fetcher.read_records_in_parallel(
        location, kRangeBytes, [&](uint64_t byte_count) { reported_bytes += byte_count; },
        [&](std::string record) { records.push_back(std::move(record)); });
    EXPECT_EQ(records, expected_records) << request_count;
    EXPECT_GE(reported_bytes, expected_bytes);
  }
}

}  // namespace
}  // namespace paulimesh
