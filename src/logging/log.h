#pragma once

#include <string_view>

#include <nlohmann/json.hpp>

namespace paulimesh {

// Write one JSON line to standard error, with "time", "level", "event" and `fields`. They never wait for the disk: a
// thread writes the lines, and the oldest are dropped while too many are queued.
void log_event(std::string_view event, const nlohmann::json& fields = nlohmann::json::object());
void log_warning(std::string_view event, const nlohmann::json& fields = nlohmann::json::object());

}  // namespace paulimesh
