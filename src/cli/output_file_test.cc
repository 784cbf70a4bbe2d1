#include "cli/output_file.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <cerrno>
#include <cstddef>
#include <fstream>
#include <iterator>
#include <thread>

#include "launcher/files.h"
#include "protocol/random_id.h"

namespace paulimesh {
namespace {

// Makes renameat2 fail in the calling thread as it does on NFS.
void disable_rename_flags() {
  std::array<sock_filter, 4> filter = {{{BPF_LD | BPF_W | BPF_ABS, 0, 0, offsetof(seccomp_data, nr)},
                                        {BPF_JMP | BPF_JEQ | BPF_K, 0, 1, SYS_renameat2},
                                        {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ERRNO | EINVAL},
                                        {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ALLOW}}};
  const sock_fprog program = {filter.size(), filter.data()};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

// `actual_text` is what another program has left at the path after the caller read `expected_text`.
void check_replacement(const std::optional<std::string>& expected_text, const std::optional<std::string>& actual_text) {
  const std::filesystem::path directory = std::filesystem::temp_directory_path() / generate_random_id(12);
  const std::filesystem::path path = directory / "result.json";
  std::filesystem::create_directory(directory);
  OutputFile file(path);
  file.append_text("new");
  file.sync_contents();
  if (actual_text) std::ofstream(path) << *actual_text;
  if (expected_text != actual_text) {
    EXPECT_FALSE(file.replace_unchanged_target(expected_text));
    EXPECT_EQ(std::filesystem::exists(path) ? std::optional(read_text_file(path)) : std::nullopt, actual_text);
  }
  EXPECT_TRUE(file.replace_unchanged_target(actual_text));
  EXPECT_EQ(read_text_file(path), "new");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory), {}), 1);
  std::filesystem::remove_all(directory);
}

void check_all_replacements() {
  const std::array<std::optional<std::string>, 3> texts = {std::nullopt, "earlier", "written"};
  for (const auto& expected_text : texts) {
    for (const auto& actual_text : texts) check_replacement(expected_text, actual_text);
  }
}

TEST(OutputFileTest, ReplacesOnlyTheExpectedText) { check_all_replacements(); }

TEST(OutputFileTest, ReplacesOnlyTheExpectedTextWithoutRenameFlags) {
  const std::jthread thread([] {
    disable_rename_flags();
    check_all_replacements();
  });
}

}  // namespace
}  // namespace paulimesh
