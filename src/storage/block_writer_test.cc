#include "storage/block_writer.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <random>
#include <system_error>

#include "net/file_descriptor.h"

namespace paulimesh {
namespace {

TEST(BlockWriterTest, AppendsOfAnySizeArriveInOrderAcrossFlushes) {
  std::string path = testing::TempDir() + "block_writer_XXXXXX";
  const FileDescriptor file(mkstemp(path.data()));
  unlink(path.c_str());
  std::mt19937_64 random(1);
  std::string expected(12 * BlockWriter::kBlockBytes + 123, '\0');
  for (char& byte : expected) byte = static_cast<char>(random());

  BlockWriter writer(file.get_value(), path);
  for (size_t offset = 0, index = 0; offset < expected.size(); ++index) {
    const size_t size = index == 20 ? 2 * BlockWriter::kBlockBytes : random() % (1 << 20);
    writer.append_bytes(std::string_view(expected).substr(offset, size));
    offset += size;
    if (index == 30) writer.flush_bytes();
  }
  writer.flush_bytes();
  std::string actual(expected.size() + 1, '\0');
  actual.resize(pread(file.get_value(), actual.data(), actual.size(), 0));
  EXPECT_TRUE(actual == expected);
}

TEST(BlockWriterTest, AFailedBackgroundWriteFailsEveryLaterFlush) {
  const FileDescriptor file(memfd_create("block_writer", MFD_ALLOW_SEALING));
  BlockWriter writer(file.get_value(), "sealed");
  const std::string block(BlockWriter::kBlockBytes, 'x');
  writer.append_bytes(block + block);
  ASSERT_EQ(fcntl(file.get_value(), F_ADD_SEALS, F_SEAL_GROW), 0);
  writer.append_bytes(block);
  EXPECT_THROW(writer.flush_bytes(), std::system_error);
  EXPECT_THROW(writer.flush_bytes(), std::system_error);
}

}  // namespace
}  // namespace paulimesh
