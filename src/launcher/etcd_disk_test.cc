#include "launcher/etcd_disk.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include <fmt/format.h>

#include "coordinator/metadata/records.h"
#include "launcher/files.h"
#include "launcher/protobuf_message.h"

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

TEST_F(EtcdDisk, ChangedPermissionsKeepIdentityMarker) {
  write_identity_marker(directory);
  if (!read_text_file(directory / "identity").starts_with("2")) GTEST_SKIP() << "the file system has no birth times";
  std::this_thread::sleep_for(std::chrono::milliseconds(20));  // File times are coarse.
  std::filesystem::permissions(directory / "identity", std::filesystem::perms::owner_all);
  EXPECT_TRUE(has_valid_identity_marker(directory));
}

TEST_F(EtcdDisk, EarlierMarkerIsInvalidAfterRestoreInPlace) {
  write_identity_marker(directory);
  const std::string marker = read_text_file(directory / "identity");
  if (!marker.starts_with("2")) GTEST_SKIP() << "the file system has no birth times";
  write_identity_marker(directory);
  overwrite_file(directory / "identity", marker);
  EXPECT_FALSE(has_valid_identity_marker(directory));
}

TEST_F(EtcdDisk, MarkerOfVersionOneStaysValid) {
  write_private_file(directory / "identity-anchor", "");
  struct stat anchor {};
  ASSERT_EQ(stat((directory / "identity-anchor").c_str(), &anchor), 0);
  write_private_file(directory / "identity",
                     fmt::format("1 {} {}.{}\n", anchor.st_ino, anchor.st_ctim.tv_sec, anchor.st_ctim.tv_nsec));
  std::filesystem::copy(directory, root / "copy");
  EXPECT_TRUE(has_valid_identity_marker(directory));
  EXPECT_FALSE(has_valid_identity_marker(root / "copy"));
}

TEST_F(EtcdDisk, UnreadableDatabaseAndReplacedDirectoryAreData) {
  EXPECT_FALSE(read_disk_contents(directory).has_data);
  write_private_file(get_database_path(directory), "unreadable");
  EXPECT_TRUE(read_disk_contents(directory).has_data);
  set_member_data_aside(directory);
  EXPECT_TRUE(read_disk_contents(directory).has_data);
}

TEST_F(EtcdDisk, TwoLatestReplacedDirectoriesAreKept) {
  for (int number = 1; number <= 11; ++number) {
    write_private_file(get_database_path(directory), std::to_string(number));
    set_member_data_aside(directory);
  }
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory), {}), 2);
  EXPECT_EQ(read_text_file(directory / "replaced-10/snap/db"), "10");
  EXPECT_EQ(read_text_file(directory / "replaced-11/snap/db"), "11");
}

TEST_F(EtcdDisk, FlippedBitInLogLosesOnlyNearbyEntries) {
  RaftLog log{.member_id = 7, .cluster_id = 9, .position = {3, 16}};
  for (uint64_t index = 11; index <= 16; ++index) log.entries[index].data = fmt::format("request {}", index);
  const std::string segment = encode_log_segment(log, 10, "");
  write_segment("0.wal", segment);
  for (size_t offset = 0; offset < segment.find("request 12"); ++offset) {
    std::string damaged = segment;
    damaged[offset] ^= 1;
    overwrite_file(directory / "member/wal/0.wal", damaged);
    const RaftLog read_log = read_raft_log(directory, 10, LogDamagePolicy::kSkipRecords);
    for (const auto& [index, entry] : read_log.entries) EXPECT_EQ(entry.data, log.entries[index].data) << offset;
    EXPECT_TRUE(read_log.entries.contains(14) && read_log.entries.contains(16)) << offset;
  }
}

TEST_F(EtcdDisk, TransactionInTheLogShowsThatItsPredecessorWasCommitted) {
  const std::string comparison = encode_field(3, kTransactionKey) + encode_field(7, encode_transaction_id({5, 1, "a"}));
  const std::string put = encode_field(1, kTransactionKey) + encode_field(2, encode_transaction_id({5, 2, "a"}));
  RaftLog log{.position = {3, 11}};
  log.entries[11].data = encode_field(6, encode_field(1, comparison) + encode_field(2, encode_field(2, put)));
  write_segment("0.wal", encode_log_segment(log, 10, ""));
  const EtcdDiskContents contents = read_disk_contents(directory);
  EXPECT_EQ(contents.committed_history.last_transactions, (std::vector<TransactionId>{{5, 1, "a"}}));
  EXPECT_EQ(contents.pending_transaction, (TransactionId{5, 2, "a"}));
}

TEST(EtcdLog, ChecksumIsCrc32c) { EXPECT_EQ(update_crc32c(update_crc32c(0, "1234"), "56789"), 0xe3069283); }

}  // namespace
}  // namespace paulimesh
