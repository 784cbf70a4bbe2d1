#include "storage/file_store.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "net/listener.h"
#include "storage/file_client.h"
#include "storage/file_protocol.h"
#include "storage/file_server.h"
#include "storage/simulated_file_system.h"

namespace paulimesh {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;
using Records = std::vector<std::string>;

const Records kRecords{"first", "second record", "third"};

FileReference write_file(FileStore& store, const std::string& name, const Records& records = kRecords) {
  const auto writer = store.create_file(name);
  for (const std::string& record : records) writer->append_record(record);
  return store.commit_file(*writer);
}

Records read_file(FileStore& store, const FileReference& reference, RecordRange range = {}) {
  Records records;
  store.read_records(reference, range, [&](std::string record, uint64_t) { records.push_back(std::move(record)); });
  return records;
}

TEST(FileStoreTest, AdjacentRangesDeliverEachRecordOnce) {
  SimulatedFileSystem disk;
  FileStore store(disk);
  const FileReference reference = write_file(store, "a");
  for (uint64_t offset = 0; offset <= reference.size; ++offset) {
    Records records = read_file(store, reference, {0, offset});
    for (const std::string& record : read_file(store, reference, {offset, reference.size})) records.push_back(record);
    EXPECT_EQ(records, kRecords) << offset;
  }
  EXPECT_THAT(read_file(store, write_file(store, "empty", {})), IsEmpty());
}

TEST(FileStoreTest, ARangeOfALargeFileReadsOnlyTheHeadersOfItsSegment) {
  SimulatedFileSystem disk;
  FileStore store(disk);
  constexpr size_t kRecordCount = 400;
  const auto writer = store.create_file("a");
  for (size_t index = 0; index < kRecordCount; ++index) writer->append_record(std::string(128 << 10, 'x'));
  const FileReference reference = store.commit_file(*writer);
  FileStore restarted(disk);
  restarted.scrub_files(std::atomic<bool>(false));
  for (FileStore* reader : {&store, &restarted}) {
    size_t record_count = 0;
    for (uint64_t offset = 0; offset < reference.size; offset += 1 << 20) {
      disk.read_count = 0;
      record_count += read_file(*reader, reference, {offset, offset + (1 << 20)}).size();
      EXPECT_LT(disk.read_count, 0.75 * kRecordCount);
    }
    EXPECT_EQ(record_count, kRecordCount);
  }
}

TEST(FileStoreTest, ANameAloneSelectsAValidFile) {
  SimulatedFileSystem disk;
  FileStore store(disk);
  write_file(store, "a");
  EXPECT_EQ(read_file(store, {"a"}), kRecords);
  disk.set_contents("a", disk.get_contents("a").substr(0, 50));
  EXPECT_THROW(read_file(store, {"a"}), InvalidFile);
}

TEST(FileStoreTest, PowerLossAtAnyOperationLeavesACompleteFileOrNone) {
  int committed_count = 0;
  for (int64_t write_count = 0; write_count < 16; ++write_count) {
    for (const bool keeps_names : {false, true}) {
      SimulatedFileSystem disk;
      FileStore store(disk);
      const FileReference old_file = write_file(store, "old");
      disk.remaining_write_count = write_count;
      try {
        write_file(store, "new");
        ++committed_count;
      } catch (const std::system_error&) {
        EXPECT_FALSE(store.has_file("new"));
      }
      disk.lose_power(keeps_names);
      FileStore restarted(disk);
      EXPECT_EQ(restarted.get_disk_id(), store.get_disk_id());
      EXPECT_EQ(read_file(restarted, old_file), kRecords);
      EXPECT_GE(restarted.has_file("new"), store.has_file("new"));
      EXPECT_EQ(disk.list_files().size(), restarted.list_file_names().size() + 1);
      if (restarted.has_file("new")) {
        EXPECT_EQ(read_file(restarted, read_file_reference(*disk.open_file("new"), "new")), kRecords);
      }
    }
  }
  EXPECT_THAT(committed_count, testing::AllOf(testing::Gt(0), testing::Lt(32)));
}

TEST(FileStoreTest, EveryFlippedByteAndEveryTruncationDiscardsTheCopy) {
  SimulatedFileSystem disk;
  FileStore store(disk);
  const FileReference reference = write_file(store, "a");
  const std::string contents = disk.get_contents("a");
  for (size_t offset = 0; offset < contents.size(); ++offset) {
    std::string flipped = contents;
    flipped[offset] ^= 0x10;
    for (const std::string& damaged : {flipped, contents.substr(0, offset)}) {
      write_file(store, "a");
      disk.set_contents("a", damaged);
      const RecordSink check_record = [](const std::string& record, uint64_t) {
        EXPECT_THAT(kRecords, testing::Contains(record));
      };
      EXPECT_THROW(store.read_records(reference, {}, check_record), InvalidFile) << offset;
      EXPECT_FALSE(store.has_file("a"));
    }
  }
}

TEST(FileStoreTest, DetectsAStaleCopy) {
  SimulatedFileSystem disk;
  FileStore store(disk);
  const FileReference reference = write_file(store, "a", {"new"});
  write_file(store, "a", {"old"});
  EXPECT_THROW(read_file(store, reference), InvalidFile);
}

TEST(FileStoreTest, ScrubbingDropsMissingModifiedAndMisnamedFiles) {
  SimulatedFileSystem disk;
  FileStore store(disk);
  Records dropped_names;
  store.set_inventory_observer([&](const std::string& name, bool is_present) {
    if (!is_present) dropped_names.push_back(name);
  });
  for (const char* name : {"intact", "misnamed", "missing", "torn"}) write_file(store, name);
  const std::atomic<bool> cancelled = false;
  store.scrub_files(cancelled);
  disk.remove_file("missing");
  disk.set_contents("misnamed", disk.get_contents("intact"));
  disk.set_contents("torn", disk.get_contents("torn").substr(0, 50));
  store.scrub_files(cancelled);
  EXPECT_THAT(dropped_names, ElementsAre("misnamed", "missing", "torn"));
  EXPECT_THAT(store.list_file_names(), ElementsAre("intact"));
}

TEST(FileStoreTest, ScrubbingAddsAFileThatHasAppearedAndStaysUnchanged) {
  SimulatedFileSystem disk;
  FileStore store(disk);
  FileStore other_store(disk);
  const FileReference reference = write_file(other_store, "a");
  const std::string contents = disk.get_contents("a");
  const std::atomic<bool> cancelled = false;
  for (const size_t size : {size_t{50}, contents.size()}) {
    disk.set_contents("a", contents.substr(0, size));
    store.scrub_files(cancelled);
    EXPECT_THAT(store.list_file_names(), IsEmpty());
  }
  store.scrub_files(cancelled);
  EXPECT_EQ(read_file(store, reference), kRecords);
}

TEST(FileStoreTest, AFileThatHasAppearedIsAddedOnlyAfterItsSync) {
  SimulatedFileSystem other_disk;
  FileStore other_store(other_disk);
  const FileReference reference = write_file(other_store, "a");
  SimulatedFileSystem disk;
  FileStore store(disk);
  store.set_inventory_observer([&](const std::string&, bool) { disk.lose_power(false); });
  disk.set_contents("a", other_disk.get_contents("a"));
  const std::atomic<bool> cancelled = false;
  disk.remaining_write_count = 0;
  for (int count = 0; count < 3; ++count) store.scrub_files(cancelled);
  EXPECT_THAT(store.list_file_names(), IsEmpty());
  disk.remaining_write_count = INT64_MAX;
  for (int count = 0; count < 2; ++count) store.scrub_files(cancelled);
  EXPECT_EQ(read_file(store, reference), kRecords);
}

TEST(FileStoreTest, AReplacedFileIsUnverifiedUntilItIsSynced) {
  SimulatedFileSystem disk;
  FileStore store(disk);
  const FileReference reference = write_file(store, "a");
  disk.set_contents("a", disk.get_contents("a"));
  const std::atomic<bool> cancelled = false;
  disk.remaining_write_count = 0;
  store.scrub_files(cancelled);
  EXPECT_EQ(store.get_health().unverified_file_count, 1);
  disk.remaining_write_count = INT64_MAX;
  store.scrub_files(cancelled);
  EXPECT_EQ(store.get_health().unverified_file_count, 0);
  disk.lose_power(false);
  EXPECT_EQ(read_file(store, reference), kRecords);
}

TEST(FileStoreTest, ReadErrorsHideACopyUntilItIsReadable) {
  SimulatedFileSystem disk;
  FileStore store(disk);
  const FileReference reference = write_file(store, "a");
  const std::atomic<bool> cancelled = false;
  store.scrub_files(cancelled);
  std::vector<bool> presence_changes;
  store.set_inventory_observer([&](const std::string&, bool is_present) { presence_changes.push_back(is_present); });
  disk.has_read_errors = true;
  EXPECT_THROW(read_file(store, reference), InvalidFile);
  EXPECT_THAT(store.list_file_names(), IsEmpty());
  disk.has_read_errors = false;
  disk.set_contents("a", disk.get_contents("a"));  // A new modification time makes the scrub due.
  store.scrub_files(cancelled);
  EXPECT_EQ(read_file(store, reference), kRecords);
  EXPECT_THAT(presence_changes, ElementsAre(false, true));
}

TEST(FileStoreTest, FilesOfAnEarlierProcessAreUnverifiedUntilAScrubReadsThem) {
  SimulatedFileSystem disk;
  FileStore earlier_store(disk);
  write_file(earlier_store, "a");
  EXPECT_EQ(earlier_store.get_health().unverified_file_count, 0);
  FileStore store(disk);
  disk.open_error = EMFILE;
  store.scrub_files(std::atomic<bool>(false));
  EXPECT_EQ(store.get_health().unverified_file_count, 1);
  EXPECT_TRUE(store.has_file("a"));
  disk.open_error = 0;
  store.scrub_files(std::atomic<bool>(false));
  EXPECT_EQ(store.get_health().unverified_file_count, 0);
}

TEST(FileStoreTest, NoErrorEndsAScrubOrLeavesABadCopyInTheInventory) {
  for (const int error : {0, EACCES, ESTALE}) {
    SimulatedFileSystem disk;
    for (const char* name : {"a", "b", "c"}) disk.set_contents(name, "damaged");
    FileStore store(disk);
    disk.open_error = error;
    disk.remaining_write_count = 0;
    store.scrub_files(std::atomic<bool>(false));
    EXPECT_THAT(store.list_file_names(), IsEmpty()) << error;
    EXPECT_EQ(store.get_health().unverified_file_count, 0);
    EXPECT_EQ(store.get_health().unreadable_file_count, error == 0 ? 0 : 3);
  }
}

TEST(FileStoreTest, NoticesDamageBeforeTheFirstScrub) {
  SimulatedFileSystem disk;
  FileStore store(disk);
  write_file(store, "a");
  disk.set_contents("a", std::string(disk.get_contents("a").size(), 'x'));
  store.scrub_files(std::atomic<bool>(false));
  EXPECT_FALSE(store.has_file("a"));
}

TEST(FileStoreTest, ReportsAFailedDiskAndVerifiesItsFilesAfterwards) {
  SimulatedFileSystem disk;
  FileStore store(disk);
  write_file(store, "a");
  const auto has_failed = [&] {
    store.scrub_files(std::atomic<bool>(false));
    store.probe_disk();
    return !store.get_health().disk_failure.empty();
  };
  disk.is_full = true;
  EXPECT_FALSE(has_failed());
  disk.is_full = false;
  for (std::atomic<bool>* fault : {&disk.has_read_errors, &disk.has_listing_errors}) {
    *fault = true;
    EXPECT_TRUE(has_failed());
    *fault = false;
    EXPECT_FALSE(has_failed());
  }
  disk.remaining_write_count = 0;
  EXPECT_TRUE(has_failed());
  disk.remaining_write_count = INT64_MAX;
  EXPECT_FALSE(has_failed());
  EXPECT_EQ(store.get_health().unverified_file_count, 1);
}

TEST(FileStoreTest, RepeatsFailedDeletionsAndRemovesTheFilesOfFailedCommits) {
  for (int64_t write_count = 0; write_count < 16; ++write_count) {
    SimulatedFileSystem disk;
    FileStore store(disk);
    write_file(store, "deleted");
    disk.remaining_write_count = write_count;
    try {
      write_file(store, "new");
    } catch (const std::system_error&) {
      EXPECT_FALSE(store.has_file("new"));
    }
    store.remove_file("deleted");
    disk.remaining_write_count = INT64_MAX;
    store.scrub_files(std::atomic<bool>(false));
    EXPECT_EQ(disk.list_files().size(), store.has_file("new") ? 2 : 1) << write_count;
  }
}

TEST(FileStoreTest, ScrubbingKeepsAFileOfALaterVersion) {
  SimulatedFileSystem disk;
  const std::string contents("PMRF\2\0\0\0 and another layout", 27);
  disk.set_contents("a", contents);
  FileStore store(disk);
  store.scrub_files(std::atomic<bool>(false));
  EXPECT_FALSE(store.has_file("a"));
  EXPECT_EQ(disk.get_contents("a"), contents);
}

TEST(FileStoreTest, AFullDiskLeavesNoPartialFile) {
  SimulatedFileSystem disk;
  FileStore store(disk);
  const FileReference reference = write_file(store, "a");
  const auto listing = disk.list_files();
  disk.is_full = true;
  EXPECT_THROW(write_file(store, "b"), std::system_error);
  EXPECT_EQ(disk.list_files(), listing);
  EXPECT_EQ(read_file(store, reference), kRecords);
}

TEST(FileStoreTest, UsesAndLocksARealDirectory) {
  std::string directory = testing::TempDir() + "paulimesh-store-XXXXXX";
  const std::filesystem::path path = std::filesystem::path(mkdtemp(directory.data())) / "data" / "files";
  auto disk = open_posix_file_system(path);
  EXPECT_THAT([&] { open_posix_file_system(path); }, ThrowsMessage<std::system_error>(HasSubstr("another worker")));
  FileStore store(*disk);
  EXPECT_EQ(read_file(store, write_file(store, "a")), kRecords);
  EXPECT_THAT(FileStore(*disk).list_file_names(), ElementsAre("a"));
  std::filesystem::remove_all(path);
  EXPECT_NE(FileStore(*open_posix_file_system(path)).get_disk_id(), store.get_disk_id());
  EXPECT_EQ(read_file(store, write_file(store, "b")), kRecords);
  EXPECT_THAT([&] { open_posix_file_system(path); }, ThrowsMessage<std::system_error>(HasSubstr("another worker")));
  std::filesystem::remove_all(directory);
}

TEST(FileStoreTest, CommitsNoFileThatACopyOfTheDirectoryHasReplaced) {
  std::string directory = testing::TempDir() + "paulimesh-store-XXXXXX";
  const std::filesystem::path root = mkdtemp(directory.data());
  const auto disk = open_posix_file_system(root / "files");
  FileStore store(*disk);
  const auto writer = store.create_file("a");
  writer->append_record("first");
  std::filesystem::copy(root / "files", root / "copy");
  std::filesystem::remove_all(root / "files");
  std::filesystem::rename(root / "copy", root / "files");
  EXPECT_THAT([&] { store.commit_file(*writer); }, ThrowsMessage<std::system_error>(HasSubstr("was unlinked")));
  EXPECT_THAT(store.list_file_names(), IsEmpty());
  std::filesystem::remove_all(root);
}

TEST(FileStoreTest, RestoresRecentFilesOnlyIfTheWholeDirectoryIsDeleted) {
  std::string directory = testing::TempDir() + "paulimesh-store-XXXXXX";
  const std::filesystem::path root = mkdtemp(directory.data());
  FileReference reference;
  {
    const auto disk = open_posix_file_system(root / "files");
    FileStore store(*disk);
    reference = write_file(store, "a");
    write_file(store, "removed");
    store.remove_file("removed");
    std::filesystem::remove(root / "files/a");
    EXPECT_FALSE(disk->list_files().contains("a"));
    std::filesystem::remove_all(root / "files");
    EXPECT_TRUE(disk->list_files().contains("a"));
    EXPECT_EQ(read_file(store, reference), kRecords);
    EXPECT_FALSE(disk->list_files().contains("removed"));
    reference = write_file(store, "b");
    std::filesystem::remove_all(root / "files");  // The worker stops before its next listing.
  }
  {
    const auto disk = open_posix_file_system(root / "files");
    FileStore store(*disk);
    EXPECT_EQ(read_file(store, reference), kRecords);
  }
  std::filesystem::remove_all(root);
}

TEST(FileStoreTest, RestoresRecentFilesIntoACopyThatHasTakenThePath) {
  std::string directory = testing::TempDir() + "paulimesh-store-XXXXXX";
  const std::filesystem::path root = mkdtemp(directory.data());
  const auto disk = open_posix_file_system(root / "files");
  FileStore store(*disk);
  disk->list_files();
  std::filesystem::copy(root / "files", root / "copy");
  const FileReference reference = write_file(store, "a");
  std::filesystem::remove_all(root / "files");
  std::filesystem::create_directory_symlink(root / "copy", root / "files");
  EXPECT_TRUE(disk->list_files().contains("a"));
  EXPECT_EQ(read_file(store, reference), kRecords);
  std::filesystem::remove_all(root);
}

TEST(FileServerTest, TransfersFilesAndRejectsInvalidRequests) {
  SimulatedFileSystem disk;
  FileStore store(disk);
  FileServer server(store, 16);
  const Listener listener("127.0.0.1:0", nullptr, [&](Connection connection, const Frame& request) {
    server.handle_request(std::move(connection), request);
  });
  const std::string address = fmt::format("127.0.0.1:{}", listener.get_port());
  const WaitOptions wait{std::chrono::seconds(60)};
  std::string content;
  for (int number = 0; number < 400'000; ++number) content += std::to_string(number);
  const std::vector references = upload_files(nullptr, address, {{"input", content}, {"result", "second"}}, wait);
  disk.lose_power(false);
  EXPECT_TRUE(download_file(nullptr, address, references.at(0), wait) == content);
  EXPECT_EQ(download_file(nullptr, address, references.at(1), wait), "second");
  EXPECT_THAT([&] { download_file(nullptr, address, {"absent"}, wait); },
              ThrowsMessage<RequestRejected>(HasSubstr("is not on this worker")));
  EXPECT_THROW(upload_files(nullptr, address, {{"directory/name", ""}}, wait), NetworkError);
  EXPECT_THAT(store.list_file_names(), ElementsAre("input", "result"));
}

TEST(FileServerTest, AnAdvancingSyncSendsProgressRepliesOnlyToAClientThatAcceptsThem) {
  SimulatedFileSystem disk;
  std::atomic<int> call_count = 0;
  disk.write_back_slice = [&] {
    if (call_count++ % 2 == 1) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(1100));
    return true;
  };
  FileStore store(disk);
  FileServer server(store, 16);
  const Listener listener("127.0.0.1:0", nullptr, [&](Connection connection, const Frame& request) {
    server.handle_request(std::move(connection), request);
  });
  const std::string address = fmt::format("127.0.0.1:{}", listener.get_port());
  const WaitOptions wait{std::chrono::seconds(60)};
  for (const uint64_t sequence : {uint64_t{0}, kAcceptsProgressReplies}) {
    Connection connection = Connection::connect_to(address, nullptr, wait);
    send_frame(connection, make_frame(FrameType::kWriteFile, "a", {}, sequence), wait);
    send_record(connection, {}, 0, wait);
    const auto receive_reply = [&] { return receive_frame(connection, FrameType::kReply, kMaxRequestSize, wait); };
    if (sequence == kAcceptsProgressReplies) {
      EXPECT_THAT(receive_reply().payload, IsEmpty());
    }
    EXPECT_EQ(decode_file_selection(receive_reply().payload).file.name, "a");
  }
  EXPECT_EQ(upload_files(nullptr, address, {{"b", "content"}}, wait).at(0).name, "b");
}

TEST(FileServerTest, AStalledTransferYieldsItsSlot) {
  SimulatedFileSystem disk;
  FileStore store(disk);
  FileServer server(store, 1, std::chrono::milliseconds(200));
  std::atomic<int> request_count = 0;
  const Listener listener("127.0.0.1:0", nullptr, [&](Connection connection, const Frame& request) {
    server.handle_request(std::move(connection), request);
    ++request_count;
  });
  const std::string address = fmt::format("127.0.0.1:{}", listener.get_port());
  const FileReference reference = write_file(store, "a", {compress_record("content")});
  const WaitOptions wait{std::chrono::seconds(60)};
  Connection stalled = Connection::connect_to(address, nullptr, wait);
  send_frame(stalled, make_frame(FrameType::kWriteFile, "b"), wait);
  while (request_count == 0) std::this_thread::yield();
  // The stalled transfer's own timeout is 60 s.
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(45);
  std::string content;
  while (content.empty() && std::chrono::steady_clock::now() < deadline) {
    try {
      content = download_file(nullptr, address, reference, wait);
    } catch (const RequestRejected&) {
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
    }
  }
  EXPECT_EQ(content, "content");
}

}  // namespace
}  // namespace paulimesh
