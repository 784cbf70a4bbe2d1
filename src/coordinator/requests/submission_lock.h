#pragma once

#include <string>

namespace paulimesh {

// Lets one submission of a job id proceed at a time. A retry then cannot overtake a slow first try, which could
// otherwise create the job again after its deletion.
class SubmissionLock {
 public:
  // Throws RequestError if the client of this thread's request goes while it waits.
  explicit SubmissionLock(std::string job_id);
  ~SubmissionLock();
  SubmissionLock(const SubmissionLock&) = delete;
  SubmissionLock& operator=(const SubmissionLock&) = delete;

 private:
  std::string job_id_;
};

}  // namespace paulimesh
