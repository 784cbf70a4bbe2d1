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

}  // namespace
}  // namespace paulimesh
