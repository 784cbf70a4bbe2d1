#include "cli/job_search_options.h"

#include <ctime>
#include <string_view>

#include <fmt/format.h>

#include "circuit/model/job.h"
#include "circuit/model/text.h"
#include "coordinator/requests/job_search.h"

namespace paulimesh {

void add_tag_option(CLI::App& command, std::vector<std::string>& tags, const std::string& description) {
  command.add_option("--tag", tags, description)->allow_extra_args(false);
}

std::string join_tags(const std::vector<std::string>& tags) {
  if (tags.size() == 1 && tags[0].empty()) throw InvalidInput("--tag: the tag is empty");
  return fmt::format("{}", fmt::join(parse_tags(fmt::format("{}", fmt::join(tags, ","))), ","));
}

double parse_date_time(const std::string& option_name, const std::string& text) {
  for (const std::string_view time_format : {"", "T%H:%M", " %H:%M", "T%H:%M:%S", " %H:%M:%S"}) {
    std::tm fields{};
    const char* rest = strptime(text.c_str(), fmt::format("%Y-%m-%d{}", time_format).c_str(), &fields);
    if (rest == nullptr) continue;
    double fraction = 0;
    if (time_format.ends_with('S') && *rest == '.') {
      char* end = nullptr;
      fraction = std::strtod(rest, &end);
      rest = end;
    }
    const bool has_offset = *rest != '\0';
    if (has_offset) rest = strptime(rest, "%z", &fields);
    if (rest == nullptr || *rest != '\0') continue;
    const int day = fields.tm_mday;
    const long offset_seconds = fields.tm_gmtoff;
    fields.tm_isdst = -1;
    const std::time_t seconds = has_offset ? timegm(&fields) - offset_seconds : std::mktime(&fields);
    // Both functions move a day that its month lacks into the next month.
    if (fields.tm_mday == day && seconds >= 0) return static_cast<double>(seconds) + fraction;
  }
  throw InvalidInput(fmt::format("{}: expected a date from 1970 on, such as 2027-03-01 or 2027-03-01T18:30, got {}",
                                 option_name, quote_text(text)));
}

}  // namespace paulimesh
