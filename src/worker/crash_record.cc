#include "worker/crash_record.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <csignal>
#include <cstring>
#include <fstream>
#include <sstream>
#include <tuple>

// The file has a line of 64 bytes with the boot id, the machine's count of OOM kills and, since 0.6.0, the inode and
// the count of the worker's memory cgroup. After a fatal signal, its number and the thread's name follow. A stop
// empties it.

namespace paulimesh {
namespace {

constexpr std::array kFatalSignals{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT};
constexpr std::string_view kRunThreadPrefix = "run-";
constexpr std::string_view kPilotThreadPrefix = "pilot-";
constexpr size_t kMachineLineSize = 64;
constexpr size_t kThreadNameSize = 16;
constexpr size_t kSignalStackBytes = 64 << 10;
constexpr std::chrono::seconds kOomCountInterval{1};

std::atomic<int> record_descriptor = -1;
std::array<struct sigaction, NSIG> previous_actions;

std::string read_boot_id() {
  std::string boot_id = "unknown";
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id;
}

void write_machine_line(int descriptor, const OomKillCounts& counts) {
  std::string line = fmt::format("{} {}", read_boot_id(), counts.machine_count);
  const std::string cgroup_fields = fmt::format(" {} {}", counts.cgroup_id, counts.cgroup_count);
  if (line.size() + cgroup_fields.size() < kMachineLineSize) line += cgroup_fields;
  line = fmt::format("{:<{}}\n", line, kMachineLineSize - 1);
  std::ignore = pwrite(descriptor, line.data(), line.size(), 0);
}

// Appends "SIGNAL THREAD_NAME", and lets the signal take its previous effect.
void record_fatal_signal(int signal_number, siginfo_t* information, void* /*context*/) {
  std::array<char, 3 + kThreadNameSize> line{static_cast<char>('0' + signal_number / 10),
                                             static_cast<char>('0' + signal_number % 10), ' '};
  const bool was_sent = information->si_code <= 0;
  if (!was_sent || information->si_pid == getpid()) prctl(PR_GET_NAME, &line[3]);
  if (const int descriptor = record_descriptor.exchange(-1); descriptor >= 0) {
    std::ignore = pwrite(descriptor, line.data(), std::strlen(line.data()), kMachineLineSize);
  }
  sigaction(signal_number, &previous_actions[signal_number], nullptr);
  // A faulting instruction raises the signal again by itself.
  if (was_sent || signal_number == SIGTRAP) std::ignore = raise(signal_number);
}

}  // namespace

std::optional<CrashReport> parse_crash_record(const std::string& text, const std::string& boot_id,
                                              const OomKillCounts& counts) {
  std::istringstream stream(text);
  std::string machine_line;
  std::getline(stream, machine_line);
  std::istringstream fields(machine_line);
  std::string recorded_boot_id;
  OomKillCounts recorded;
  if (!(fields >> recorded_boot_id >> recorded.machine_count)) return std::nullopt;
  fields >> recorded.cgroup_id >> recorded.cgroup_count;
  int signal_number = 0;
  if (!(stream >> signal_number)) {
    if (recorded_boot_id != boot_id || recorded.machine_count >= counts.machine_count) return std::nullopt;
    // The killed process was in another cgroup.
    if (recorded.cgroup_id != 0 && recorded.cgroup_id == counts.cgroup_id &&
        recorded.cgroup_count == counts.cgroup_count)
      return std::nullopt;
    return CrashReport{"killed by the kernel for lack of memory", "", false};
  }
  std::string thread_name;
  stream >> thread_name;
  CrashReport report{fmt::format("signal {}", signal_number), "", thread_name.starts_with(kPilotThreadPrefix)};
  if (report.is_pilot || thread_name.starts_with(kRunThreadPrefix)) {
    report.job_id_prefix = thread_name.substr(thread_name.find('-') + 1);
  }
  return report;
}

CrashRecorder::CrashRecorder(const std::filesystem::path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  OomKillCounts counts = read_oom_kill_counts();
  file_ = FileDescriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  // A record that cannot be replaced would be reported after every later end too.
  if (file_.get_value() < 0) return;
  previous_crash_ = parse_crash_record(text.str(), read_boot_id(), counts);
  write_machine_line(file_.get_value(), counts);
  record_descriptor = file_.get_value();
  struct sigaction action {};
  action.sa_sigaction = record_fatal_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal_number : kFatalSignals) sigaction(signal_number, &action, &previous_actions[signal_number]);
  // An OOM kill that this process survives was that of another one.
  updater_ = std::jthread([this, counts](const std::stop_token& stop_token) mutable {
    std::mutex mutex;
    std::condition_variable_any stopped;
    std::unique_lock lock(mutex);
    while (!stopped.wait_for(lock, stop_token, kOomCountInterval, [&] { return stop_token.stop_requested(); })) {
      const OomKillCounts new_counts = read_oom_kill_counts();
      if (new_counts.machine_count >= counts.machine_count && new_counts != counts)
        write_machine_line(file_.get_value(), counts = new_counts);
    }
  });
}

CrashRecorder::~CrashRecorder() {
  if (file_.get_value() < 0) return;
  updater_ = {};
  for (const int signal_number : kFatalSignals) sigaction(signal_number, &previous_actions[signal_number], nullptr);
  record_descriptor = -1;
  std::ignore = ftruncate(file_.get_value(), 0);
}

JobThreadScope::JobThreadScope(const std::string& job_id, bool is_pilot) {
  // A new thread inherits the name, which the kernel truncates.
  prctl(PR_SET_NAME, fmt::format("{}{}", is_pilot ? kPilotThreadPrefix : kRunThreadPrefix, job_id).c_str());
  stack_t stack{};
  if (sigaltstack(nullptr, &stack) != 0 || (stack.ss_flags & SS_DISABLE) == 0) return;
  signal_stack_.resize(kSignalStackBytes);
  stack = {.ss_sp = signal_stack_.data(), .ss_flags = 0, .ss_size = signal_stack_.size()};
  sigaltstack(&stack, nullptr);
}

JobThreadScope::~JobThreadScope() {
  prctl(PR_SET_NAME, "idle");
  const stack_t stack{.ss_sp = nullptr, .ss_flags = SS_DISABLE, .ss_size = 0};
  if (!signal_stack_.empty()) sigaltstack(&stack, nullptr);
}

}  // namespace paulimesh
