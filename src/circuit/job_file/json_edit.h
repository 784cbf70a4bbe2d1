#pragma once

#include <string>
#include <string_view>

namespace paulimesh {

// Returns whether the valid JSON object `text` has the member `key`.
bool has_json_member(std::string_view text, std::string_view key);

// Returns the JSON object `text` with the member `key` of its member `object_key` set to `value_json`. Creates either
// member if it is missing. An existing value must be a string, number or literal; `new_key`, if not empty, renames it.
// All other bytes stay as they are, and so does the order of the fields. Takes linear time. `text` must be valid.
std::string set_json_member(std::string_view text, std::string_view object_key, std::string_view key,
                            std::string_view value_json, std::string_view new_key = {});

// Returns `text` without that member, if it has it. The same conditions apply.
std::string remove_json_member(std::string_view text, std::string_view object_key, std::string_view key);

}  // namespace paulimesh
