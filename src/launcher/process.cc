#include "launcher/process.h"

#include <fcntl.h>
#include <pthread.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <fstream>
#include <iterator>
#include <optional>
#include <sstream>
#include <system_error>
#include <thread>
#include <tuple>

#include <fmt/format.h>

#include "launcher/files.h"
#include "storage/locked_directory.h"

namespace paulimesh {
namespace {

constexpr const char* kExecutableLink = "/proc/self/exe";
constexpr int kLogFlags = O_WRONLY | O_CREAT | O_APPEND;
constexpr mode_t kLogMode = 0600;

struct KernelStatus {
  char state = 0;
  bool is_exiting = false;
  uint64_t thread_count = 0;
  std::string start_token;
};

std::string read_first_line(const std::string& path) {
  std::ifstream file(path);
  std::string line;
  std::getline(file, line);
  return line;
}

std::optional<KernelStatus> read_kernel_status(pid_t pid) {
  // Field numbers of /proc/PID/stat as in proc(5). Field 2, the command name, may contain spaces.
  constexpr size_t kStateField = 3;
  constexpr size_t kFlagsField = 9;
  constexpr size_t kThreadCountField = 20;
  constexpr size_t kStartTimeField = 22;
  constexpr size_t kPendingSignalsField = 31;
  constexpr uint64_t kExitingFlag = 0x4;

  const std::string line = read_first_line(fmt::format("/proc/{}/stat", pid));
  std::istringstream stream(line.substr(line.rfind(')') + 1));
  std::vector<std::string> fields(kStateField);
  fields.insert(fields.end(), std::istream_iterator<std::string>(stream), {});
  if (fields.size() <= kPendingSignalsField) return std::nullopt;
  const bool has_pending_kill = ((std::stoull(fields[kPendingSignalsField]) >> (SIGKILL - 1)) & 1) != 0;
  return KernelStatus{.state = fields[kStateField][0],
                      .is_exiting = has_pending_kill || (std::stoull(fields[kFlagsField]) & kExitingFlag) != 0,
                      .thread_count = std::stoull(fields[kThreadCountField]),
                      .start_token = fmt::format("{}:{}", get_boot_id(), fields[kStartTimeField])};
}

void signal_processes(const std::vector<ProcessHandle>& processes, int signal_number) {
  for (const ProcessHandle& process : processes) {
    if (get_process_state(process) != ProcessState::kExited) kill(process.pid, signal_number);
  }
}

// closefrom and posix_spawn_file_actions_addclosefrom_np need glibc 2.34.
int find_descriptor_bound() {
  constexpr int kSpareDescriptorCount = 64;  // Other threads may open more before the process starts.
  int last_descriptor = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    last_descriptor = std::max(last_descriptor, std::stoi(entry.path().filename()));
  }
  return last_descriptor + kSpareDescriptorCount;
}

// etcd would send its traffic to a proxy, and takes ETCD_* variables as options or exits if they repeat one.
std::vector<char*> make_daemon_environment() {
  std::vector<char*> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view name(*entry, std::strcspn(*entry, "="));
    if (!name.starts_with("ETCD_") && !name.ends_with("_PROXY") && !name.ends_with("_proxy")) entries.push_back(*entry);
  }
  entries.push_back(nullptr);
  return entries;
}

// Returns an error number, or 0 after setting `pid`.
int spawn_independent_process(pid_t& pid, const char* program, char* const* arguments, const char* log_path,
                              Session session) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path, kLogFlags, kLogMode);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  for (int descriptor = find_descriptor_bound(); descriptor > STDERR_FILENO; --descriptor) {
    posix_spawn_file_actions_addclose(&actions, descriptor);
  }

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t blocked_signals;
  sigemptyset(&blocked_signals);
  posix_spawnattr_setsigmask(&attributes, &blocked_signals);
  posix_spawnattr_setflags(
      &attributes, (session == Session::kNew ? POSIX_SPAWN_SETSID : POSIX_SPAWN_SETPGROUP) | POSIX_SPAWN_SETSIGMASK);

  const int error = posix_spawnp(&pid, program, &actions, &attributes, arguments, make_daemon_environment().data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return error;
}

// The same for Session::kNewUntilParentExit, for which posix_spawn has no attribute.
int spawn_dependent_process(pid_t& pid, const char* program, char* const* arguments, const char* log_path) {
  const std::vector<char*> environment = make_daemon_environment();
  const int descriptor_bound = find_descriptor_bound();
  const pid_t parent_pid = getpid();
  std::array<int, 2> error_pipe{};
  if (pipe2(error_pipe.data(), O_CLOEXEC) != 0) return errno;
  pid = fork();
  int error = pid < 0 ? errno : 0;
  if (pid == 0) {  // The child of a process with threads must not allocate memory.
    sigset_t blocked_signals;
    sigemptyset(&blocked_signals);
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_pid && setsid() >= 0 &&
        pthread_sigmask(SIG_SETMASK, &blocked_signals, nullptr) == 0 &&
        dup2(open("/dev/null", O_RDONLY), STDIN_FILENO) >= 0 &&
        dup2(open(log_path, kLogFlags, kLogMode), STDOUT_FILENO) >= 0 && dup2(STDOUT_FILENO, STDERR_FILENO) >= 0) {
      for (int descriptor = descriptor_bound; descriptor > STDERR_FILENO; --descriptor) {
        if (descriptor != error_pipe[1]) close(descriptor);
      }
      execvpe(program, arguments, environment.data());
    }
    error = errno;
    std::ignore = write(error_pipe[1], &error, sizeof(error));
    _exit(EXIT_FAILURE);
  }
  close(error_pipe[1]);
  if (pid > 0 && read(error_pipe[0], &error, sizeof(error)) > 0) waitpid(pid, nullptr, 0);
  close(error_pipe[0]);
  return error;
}

}  // namespace

ProcessHandle spawn_process(const std::vector<std::string>& arguments, const std::filesystem::path& log_path,
                            Session session) {
  create_synced_directory(log_path.parent_path());
  std::vector<std::string> argument_copies = arguments;
  std::vector<char*> argument_pointers(arguments.size() + 1, nullptr);
  std::ranges::transform(argument_copies, argument_pointers.begin(), [](std::string& text) { return text.data(); });
  pid_t pid = 0;
  const char* program = arguments[0] == get_executable_path() ? kExecutableLink : argument_pointers[0];
  const int error = session == Session::kNewUntilParentExit
                        ? spawn_dependent_process(pid, program, argument_pointers.data(), log_path.c_str())
                        : spawn_independent_process(pid, program, argument_pointers.data(), log_path.c_str(), session);
  if (error != 0) throw std::system_error(error, std::generic_category(), fmt::format("cannot start {}", arguments[0]));
  return get_process_handle(pid);
}

const std::string& get_boot_id() {
  static const std::string kBootId = read_first_line("/proc/sys/kernel/random/boot_id");
  return kBootId;
}

ProcessHandle get_process_handle(pid_t pid) {
  return {.pid = pid, .start_token = read_kernel_status(pid).value_or(KernelStatus{}).start_token};
}

ProcessHandle find_process(const std::string& argument, const std::optional<std::string>& other_argument) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const pid_t pid = std::atoi(entry.path().filename().c_str());
    if (pid <= 0) continue;
    const std::string command_line = read_first_line(entry.path() / "cmdline");
    const auto has_argument = [&](const std::string& text) {
      return command_line.find('\0' + text + '\0') != std::string::npos;
    };
    if (has_argument(argument) && (!other_argument || has_argument(*other_argument))) return get_process_handle(pid);
  }
  return {};
}

ProcessState get_process_state(const ProcessHandle& process) {
  const std::optional<KernelStatus> status = read_kernel_status(process.pid);
  if (!status || status->start_token != process.start_token) return ProcessState::kExited;
  // The main thread becomes a zombie before the other threads have released the file descriptors.
  if (status->state == 'Z' && status->thread_count <= 1) {
    waitpid(process.pid, nullptr, WNOHANG);
    return ProcessState::kExited;
  }
  if (status->is_exiting) return ProcessState::kExiting;
  return status->state == 'T' ? ProcessState::kStopped : ProcessState::kRunning;
}

bool wait_for_exit(const std::vector<ProcessHandle>& processes, std::chrono::milliseconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (const ProcessHandle& process : processes) {
    while (get_process_state(process) != ProcessState::kExited) {
      if (std::chrono::steady_clock::now() >= deadline) return false;
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
  }
  return true;
}

void terminate_processes(const std::vector<ProcessHandle>& processes, std::chrono::milliseconds timeout) {
  constexpr std::chrono::seconds kKillTimeout(60);
  signal_processes(processes, SIGTERM);
  signal_processes(processes, SIGCONT);
  if (wait_for_exit(processes, timeout)) return;
  signal_processes(processes, SIGKILL);
  if (!wait_for_exit(processes, kKillTimeout)) {
    throw std::runtime_error(fmt::format("a process has not exited {} s after SIGKILL", kKillTimeout.count()));
  }
}

std::string query_version_text(const std::string& program, const std::filesystem::path& output_path) {
  constexpr std::chrono::seconds kExitTimeout(30);
  std::filesystem::remove(output_path);
  const ProcessHandle process = spawn_process({program, "--version"}, output_path);
  if (!wait_for_exit({process}, kExitTimeout)) terminate_processes({process}, {});
  return read_text_file(output_path);
}

std::filesystem::path get_executable_path() {
  // The link's target gets the suffix " (deleted)" when the file is replaced.
  static const std::filesystem::path kPath = std::filesystem::read_symlink(kExecutableLink);
  return kPath;
}

void restore_process_name() {
  pthread_setname_np(pthread_self(), fmt::format("{:.15}", program_invocation_short_name).c_str());
}

std::string read_log_tail(const std::filesystem::path& log_path) {
  constexpr std::streamoff kTailBytes = 2500;
  std::ifstream file(log_path, std::ios::ate);
  file.seekg(std::max<std::streamoff>(0, file.tellg() - kTailBytes));
  return {std::istreambuf_iterator<char>(file), {}};
}

}  // namespace paulimesh
