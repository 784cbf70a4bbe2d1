#pragma once

// Tells a worker's next process whether a job may have ended this one. A stop, SIGKILL or reboot is no such end.

#include <filesystem>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "job/system_resources.h"
#include "net/file_descriptor.h"
#include "protocol/messages.h"

namespace paulimesh {

// Records fatal signals and the kernel's counts of OOM kills in the file `path`; see crash_record.cc. At most one may
// exist. If the file cannot be written, it records nothing.
class CrashRecorder {
 public:
  explicit CrashRecorder(const std::filesystem::path& path);
  ~CrashRecorder();
  CrashRecorder(const CrashRecorder&) = delete;
  CrashRecorder& operator=(const CrashRecorder&) = delete;

  [[nodiscard]] const std::optional<CrashReport>& get_previous_crash() const { return previous_crash_; }

 private:
  std::optional<CrashReport> previous_crash_;
  FileDescriptor file_;
  std::jthread updater_;
};

// Attributes a fatal signal on this thread, and on the threads that it starts, to a job.
class JobThreadScope {
 public:
  JobThreadScope(const std::string& job_id, bool is_pilot);
  ~JobThreadScope();
  JobThreadScope(const JobThreadScope&) = delete;
  JobThreadScope& operator=(const JobThreadScope&) = delete;

 private:
  std::vector<char> signal_stack_;  // For a stack overflow. Empty if the thread has one already.
};

// Interprets the text of a CrashRecorder's file, given the machine's present boot id and counts of OOM kills.
std::optional<CrashReport> parse_crash_record(const std::string& text, const std::string& boot_id,
                                              const OomKillCounts& counts);

}  // namespace paulimesh
