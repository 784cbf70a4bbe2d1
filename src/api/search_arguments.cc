#include "api/search_arguments.h"

namespace paulimesh {

std::set<std::string> read_tags(const RequestArguments& arguments) {
  return parse_tags(arguments.find_text("tags").value_or(""));
}

JobSearch read_job_search(const RequestArguments& arguments) {
  return {.tags = read_tags(arguments),
          .name_part = arguments.find_text("name").value_or(""),
          .since = arguments.find_number("since"),
          .until = arguments.find_number("until")};
}

}  // namespace paulimesh
