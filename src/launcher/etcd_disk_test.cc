#include "launcher/etcd_disk.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "launcher/files.h"

namespace paulimesh {
namespace {

// Returns a frame of the write-ahead log. All integers are below 128.
std::string make_frame(char record_type, const std::string& body) {
  const std::string record = std::string{0x08, record_type, 0x10, 0x7f, 0x1a, static_cast<char>(body.size())} + body;
  const size_t padding_size = (8 - record.size() % 8) % 8;
  std::string header(8, '\0');
  header[0] = static_cast<char>(record.size());
  header[7] = static_cast<char>(padding_size == 0 ? 0 : 0x80 | padding_size);
  return header + record + std::string(padding_size, '\0');
}

std::string make_entry(char term, char index) { return make_frame(2, {0x08, 0x00, 0x10, term, 0x18, index}); }
std::string make_snapshot(char term, char index) { return make_frame(5, {0x08, index, 0x10, term}); }

class EtcdDisk : public testing::Test {
 protected:
  ~EtcdDisk() override { std::filesystem::remove_all(root); }

  LogPosition write_segment(const std::string& name, const std::string& contents) {
    write_private_file(directory / "member/wal" / name, contents);
    return read_log_position(directory);
  }

  const std::filesystem::path root = testing::TempDir() + "etcd-disk-" + std::to_string(getpid());
  const std::filesystem::path directory = root / "data";
};

TEST_F(EtcdDisk, MissingDirectoryIsEmpty) { EXPECT_TRUE(read_log_position(directory).is_empty()); }

TEST_F(EtcdDisk, LastEntryReplacesConflictingEntries) {
  const std::string frames = make_entry(2, 8) + make_entry(2, 9) + make_entry(3, 8);
  EXPECT_EQ(write_segment("0.wal", frames + std::string(64, '\0')), (LogPosition{3, 8}));
}

TEST_F(EtcdDisk, TornFrameIsIgnored) {
  EXPECT_EQ(write_segment("0.wal", make_entry(2, 8) + make_entry(2, 9).substr(0, 12)), (LogPosition{2, 8}));
}

TEST_F(EtcdDisk, SnapshotCountsOnlyBeyondLastEntry) {
  write_segment("0.wal", make_entry(2, 8));
  EXPECT_EQ(write_segment("1.wal", make_snapshot(2, 5)), (LogPosition{2, 8}));
  EXPECT_EQ(write_segment("1.wal", make_snapshot(4, 50)), (LogPosition{4, 50}));
}

TEST_F(EtcdDisk, FileCopyInvalidatesIdentityMarker) {
  EXPECT_FALSE(has_valid_identity_marker(directory));
  write_identity_marker(directory);
  std::filesystem::copy(directory, root / "copy");
  EXPECT_TRUE(has_valid_identity_marker(directory));
  EXPECT_FALSE(has_valid_identity_marker(root / "copy"));
}

}  // namespace
}  // namespace paulimesh
