#include "storage/recent_files.h"

#include <unistd.h>

#include <fstream>

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

TEST(RecentFilesTest, RestoresADeletedFileThatHasAnotherHardLink) {
  const std::filesystem::path root =
      std::filesystem::temp_directory_path() / ("recent-files-" + std::to_string(getpid()));
  const std::filesystem::path directory = root / "files";
  std::filesystem::create_directories(directory);
  std::ofstream(directory / kDiskIdName) << "id";
  std::ofstream(directory / "a") << "contents";
  RecentFiles files;
  files.add_file(directory / "a");
  std::filesystem::create_hard_link(directory / "a", root / "link");
  EXPECT_FALSE(files.has_deleted_file());
  std::filesystem::remove_all(directory);
  std::filesystem::create_directory(directory);
  files.restore_deleted_files(directory);
  std::string contents;
  std::ifstream(directory / "a") >> contents;
  EXPECT_EQ(contents, "contents");
  std::filesystem::remove_all(root);
}

}  // namespace
}  // namespace paulimesh
