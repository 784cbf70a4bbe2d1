#include "launcher/etcd_file_watcher.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <string>

#include "launcher/files.h"

namespace paulimesh {
namespace {

class WatchedEtcdFiles : public testing::Test {
 protected:
  WatchedEtcdFiles() {
    watcher.watch_directory(directory);
    EXPECT_TRUE(watcher.check_links());
    for (const char* name : {"snap/db", "snap/1.snap", "wal/1.wal", "wal/2.wal"})
      write_private_file(member / name, name);
    EXPECT_TRUE(watcher.check_links());
  }
  ~WatchedEtcdFiles() override { std::filesystem::remove_all(root); }

  const std::filesystem::path root = testing::TempDir() + "etcd-files-" + std::to_string(getpid());
  const std::filesystem::path directory = root / "data/n1-etcd";
  const std::filesystem::path member = directory / "member";
  EtcdFileWatcher watcher;
};

TEST_F(WatchedEtcdFiles, StayLinkedWhileEtcdPurgesAndReplacesThem) {
  write_private_file(member / "wal/3.wal", "");
  write_private_file(member / "snap/db", "defragmented");
  for (const char* name : {"snap/1.snap", "wal/1.wal", "wal/2.wal"}) std::filesystem::remove(member / name);
  EXPECT_TRUE(watcher.check_links());
}

TEST_F(WatchedEtcdFiles, AreUnlinkedWithoutTheLatestSegment) {
  std::filesystem::remove(member / "wal/2.wal");
  EXPECT_FALSE(watcher.check_links());
  watcher.release_files();
  EXPECT_TRUE(watcher.check_links());
}

TEST_F(WatchedEtcdFiles, AreUnlinkedIfACopyTakesThePath) {
  std::filesystem::rename(root / "data", root / "previous");
  std::filesystem::copy(root / "previous", root / "data", std::filesystem::copy_options::recursive);
  EXPECT_FALSE(watcher.check_links());
}

TEST_F(WatchedEtcdFiles, StayReadableAfterAGradualDeletion) {
  write_private_file(member / "snap/db", "defragmented");
  std::filesystem::remove(member / "wal/1.wal");
  EXPECT_TRUE(watcher.check_links());
  overwrite_file(member / "wal/2.wal", "a later write");
  std::filesystem::remove_all(root / "data");
  EXPECT_FALSE(watcher.check_links());
  watcher.create_file_links(root / "links");
  EXPECT_EQ(read_text_file(root / "links/member/snap/db"), "defragmented");
  EXPECT_EQ(read_text_file(root / "links/member/snap/1.snap"), "snap/1.snap");
  EXPECT_EQ(read_text_file(root / "links/member/wal/1.wal"), "wal/1.wal");
  EXPECT_EQ(read_text_file(root / "links/member/wal/2.wal"), "a later write");
}

}  // namespace
}  // namespace paulimesh
