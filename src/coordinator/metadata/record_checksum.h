#pragma once

// The checksum of an etcd value, which also covers its key. It is appended in a form that versions without checksums
// ignore: as the last field of a JSON object, or after a blob as a skippable zstd frame.

#include <optional>
#include <string>
#include <string_view>

namespace paulimesh {

std::string append_checksum(std::string_view key, std::string_view value);

bool has_checksum(std::string_view key, std::string_view stored_value);

// Returns false if the checksum does not match or, for a value without one, if it is not JSON or one zstd frame.
bool is_intact_value(std::string_view key, std::string_view stored_value);

// Returns the key that differs from `damaged_key` in one bit and matches the value's checksum, if there is one.
std::optional<std::string> find_original_key(std::string damaged_key, std::string_view stored_value);

}  // namespace paulimesh
