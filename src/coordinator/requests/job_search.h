#pragma once

// Tags, and the search for jobs by tag, name and date.

#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "coordinator/metadata/records.h"

namespace paulimesh {

struct JobSearch {
  std::set<std::string> tags;   // The job has all of them.
  std::string name_part;        // The job's name contains it, in any case of ASCII letters.
  std::optional<double> since;  // Unix times: since <= submitted_at < until.
  std::optional<double> until;

  [[nodiscard]] bool matches_job(const JobRecord& record) const;
};

// Splits `text` at commas, and trims each tag. Throws InvalidInput.
std::set<std::string> parse_tags(std::string_view text);

}  // namespace paulimesh
