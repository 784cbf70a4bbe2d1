#include "launcher/mount_watcher.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <string>
#include <vector>

namespace paulimesh {
namespace {

class PendingMountPoint : public testing::Test {
 protected:
  PendingMountPoint() { std::filesystem::create_directories(root); }
  ~PendingMountPoint() override { std::filesystem::remove_all(root); }

  [[nodiscard]] std::filesystem::path write_table(const char* name, const std::vector<std::string>& points) const {
    std::ofstream table(root / name);
    for (const std::string& point : points) table << "device " << point << " ext4 defaults 0 0\n";
    return root / name;
  }
  [[nodiscard]] std::string find_point(const std::vector<std::string>& listed,
                                       const std::vector<std::string>& mounted) const {
    return find_pending_mount_point("/absent/disk/n1", write_table("fstab", listed), write_table("mounts", mounted))
        .value_or("");
  }

  const std::filesystem::path root = testing::TempDir() + "mount-tables-" + std::to_string(getpid());
};

TEST_F(PendingMountPoint, IsAListedAncestorThatIsNotMounted) {
  EXPECT_EQ(find_point({"/", "/absent/disk/"}, {"/"}), "/absent/disk");
  EXPECT_EQ(find_point({"/absent/disk", "/absent"}, {"/", "/absent"}), "/absent/disk");
  EXPECT_EQ(find_point({"/", "/absent/disk/"}, {"/", "/absent/disk"}), "");
}

TEST_F(PendingMountPoint, IgnoresEntriesThatDoNotProvideTheDirectory) {
  EXPECT_EQ(find_point({"none", "/absent/di", "/absent/disk2", "/absent/disk/n1/logs"}, {"/"}), "");
  EXPECT_EQ(find_point({"/absent"}, {"/", "/absent/disk"}), "");
  EXPECT_EQ(find_point({"/"}, {}), "");
  EXPECT_FALSE(find_pending_mount_point("/absent/disk/n1", root / "missing"));
}

}  // namespace
}  // namespace paulimesh
