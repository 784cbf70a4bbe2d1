#include "storage/watched_file_system.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <thread>

#include "net/file_descriptor.h"
#include "protocol/random_id.h"

namespace paulimesh {
namespace {

TEST(WatchedFileSystemTest, ReportsAnOperationUntilItReturns) {
  const std::filesystem::path directory = testing::TempDir() + generate_random_id(8);
  const auto file_system = open_posix_file_system(directory);
  WatchedFileSystem watched(*file_system);
  watched.create_file("file")->append_bytes("bytes");
  EXPECT_EQ(watched.get_stall_duration().count(), 0);

  // Opening a FIFO blocks until it has a writer.
  ASSERT_EQ(mkfifo((directory / "fifo").c_str(), 0600), 0);
  std::thread reader([&] { watched.open_file("fifo"); });
  while (watched.get_stall_duration() < std::chrono::milliseconds(10)) std::this_thread::yield();
  const FileDescriptor writer(open((directory / "fifo").c_str(), O_WRONLY | O_CLOEXEC));
  reader.join();
  EXPECT_EQ(watched.get_stall_duration().count(), 0);
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace paulimesh
