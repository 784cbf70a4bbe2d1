#include "coordinator/requests/job_search.h"

#include <algorithm>
#include <vector>

#include <fmt/format.h>
#include <boost/algorithm/string.hpp>

#include "circuit/model/job.h"
#include "coordinator/state/accounts.h"

namespace paulimesh {

bool JobSearch::matches_job(const JobRecord& record) const {
  return (!since || record.submitted_at >= *since) && (!until || record.submitted_at < *until) &&
         std::ranges::includes(record.tags, tags) &&
         (name_part.empty() || boost::icontains(record.settings.name, name_part));
}

std::set<std::string> parse_tags(std::string_view text) {
  constexpr size_t kMaxTagCount = 32;
  std::set<std::string> tags;
  if (text.empty()) return tags;
  std::vector<std::string> parts;
  boost::split(parts, text, [](char character) { return character == ','; });
  for (const std::string& part : parts) check_label("tag", *tags.insert(boost::trim_copy(part)).first);
  if (tags.size() > kMaxTagCount) {
    throw InvalidInput(fmt::format("tags: expected at most {}, got {}", kMaxTagCount, tags.size()));
  }
  return tags;
}

}  // namespace paulimesh
