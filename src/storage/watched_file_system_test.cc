#include "storage/watched_file_system.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <thread>
#include <utility>

#include "net/file_descriptor.h"
#include "protocol/random_id.h"
#include "storage/record_file.h"
#include "storage/simulated_file_system.h"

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

TEST(WatchedFileSystemTest, EachWrittenSliceRestartsTheStallOfAWaitingOperation) {
  const std::filesystem::path directory = testing::TempDir() + generate_random_id(8);
  const auto file_system = open_posix_file_system(directory);
  WatchedFileSystem watched(*file_system);
  RecordFileWriter writer(watched, "file", "_partial", [](const std::string&) {});
  for (int index = 0; index < 20; ++index) writer.append_record(std::string(1 << 20, 'x'));
  ASSERT_EQ(mkfifo((directory / "fifo").c_str(), 0600), 0);
  std::thread reader([&] { watched.open_file("fifo"); });
  while (watched.get_stall_duration() < std::chrono::milliseconds(10)) std::this_thread::yield();

  int slice_count = 0;
  auto slice_start_time = WatchedFileSystem::Clock::now();
  writer.commit_file([&] {
    ++slice_count;
    const auto stall_duration = watched.get_stall_duration();
    const auto now = WatchedFileSystem::Clock::now();
    EXPECT_LE(stall_duration, now - std::exchange(slice_start_time, now));
  });
  EXPECT_EQ(slice_count, 20);
  const FileDescriptor fifo_writer(open((directory / "fifo").c_str(), O_WRONLY | O_CLOEXEC));
  reader.join();
  std::filesystem::remove_all(directory);
}

TEST(WatchedFileSystemTest, TheFreeSpaceOfAStalledFileSystemIsThePreviousValue) {
  SimulatedFileSystem disk;
  WatchedFileSystem watched(disk);
  disk.is_query_blocked = true;
  disk.is_full = true;
  EXPECT_EQ(watched.get_free_bytes(), UINT32_MAX);
  disk.is_query_blocked = false;
  disk.is_query_blocked.notify_all();
  while (watched.get_free_bytes() != 0) std::this_thread::yield();
}

}  // namespace
}  // namespace paulimesh
