#include "launcher/creation_token.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <string>

#include "launcher/files.h"

namespace paulimesh {
namespace {

class CreationToken : public testing::Test {
 protected:
  ~CreationToken() override { std::filesystem::remove_all(root); }

  const std::filesystem::path root = testing::TempDir() + "creation-token-" + std::to_string(getpid());
  const std::filesystem::path directory = root / "n1/n1-etcd";
  const std::filesystem::path token_path = directory / "creation-token";
};

TEST_F(CreationToken, IsValidUntilItIsRemovedOrExpires) {
  EXPECT_FALSE(has_valid_creation_token(directory));
  write_creation_token(directory);
  EXPECT_TRUE(has_valid_creation_token(directory));
  EXPECT_FALSE(has_valid_creation_token(directory, std::chrono::seconds(0)));
  remove_creation_token(directory);
  renew_creation_token(directory);
  EXPECT_FALSE(has_valid_creation_token(directory));
}

TEST_F(CreationToken, IsInvalidInAnotherBootUntilItIsRenewed) {
  write_creation_token(directory);
  write_private_file(token_path, read_text_file(token_path).insert(2, "0"));
  EXPECT_FALSE(has_valid_creation_token(directory));
  renew_creation_token(directory);
  EXPECT_TRUE(has_valid_creation_token(directory));
}

TEST_F(CreationToken, GetsTheOwnerOfTheDataDirectory) {
  constexpr uid_t kServiceUserId = 65534;
  std::filesystem::create_directories(root);
  if (chown(root.c_str(), kServiceUserId, kServiceUserId) != 0) GTEST_SKIP() << "chown needs root";
  write_creation_token(directory);
  for (const std::filesystem::path& path : {token_path, directory, directory.parent_path()}) {
    struct stat status {};
    ASSERT_EQ(stat(path.c_str(), &status), 0);
    EXPECT_EQ(status.st_uid, kServiceUserId) << path;
  }
}

}  // namespace
}  // namespace paulimesh
