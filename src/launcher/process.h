#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace paulimesh {

// Identifies a process even after its pid was reused or the machine was rebooted.
struct ProcessHandle {
  pid_t pid = 0;
  std::string start_token;  // The boot id and the start time in clock ticks.
};

enum class ProcessState : uint8_t {
  kRunning,
  kStopped,  // By SIGSTOP.
  kExiting,  // May still hold its ports and file locks.
  kExited,
};

// Linux divides processor time equally among sessions, whatever the nice values in them are.
// With kNewUntilParentExit the process gets SIGKILL when the thread that has started it ends.
enum class Session : uint8_t { kNew, kInherited, kNewUntilParentExit };

// Starts `arguments` in a new process group, with both output streams appended to `log_path`.
// The program is searched in PATH if its name has no slash. It inherits neither proxy nor ETCD_* variables.
// If it is get_executable_path(), the running executable starts, even if a package upgrade has replaced that file.
ProcessHandle spawn_process(const std::vector<std::string>& arguments, const std::filesystem::path& log_path,
                            Session session = Session::kNew);

// Changes with each start of the kernel.
const std::string& get_boot_id();

ProcessHandle get_process_handle(pid_t pid);

// Returns a process that has `argument` and any `other_argument` on its command line, or a handle that counts as
// exited.
ProcessHandle find_process(const std::string& argument,
                           const std::optional<std::string>& other_argument = std::nullopt);

// Also reaps the process if it is an exited child of this one.
ProcessState get_process_state(const ProcessHandle& process);

// Returns false if a process has not exited after `timeout`.
bool wait_for_exit(const std::vector<ProcessHandle>& processes, std::chrono::milliseconds timeout);

// Sends SIGTERM, and SIGKILL after `timeout`. Returns when all processes have exited.
void terminate_processes(const std::vector<ProcessHandle>& processes, std::chrono::milliseconds timeout);

// Returns the output of `program --version`, which replaces the file at `output_path`.
std::string query_version_text(const std::string& program, const std::filesystem::path& output_path);

std::filesystem::path get_executable_path();

// Sets the name that ps shows from argv[0]. It would be "exe" after spawn_process. Call it on the main thread.
void restore_process_name();

// Returns the end of a log file, for error messages.
std::string read_log_tail(const std::filesystem::path& log_path);

}  // namespace paulimesh
