#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <filesystem>
#include <system_error>

namespace paulimesh {

// Returns the `result` of a system call on `path`, or throws std::system_error with errno if it is negative.
template <typename Result>
Result check_result(Result result, const char* operation, const std::filesystem::path& path) {
  const int error = errno;
  if (result < 0)
    throw std::system_error(error, std::generic_category(), fmt::format("{} {}", operation, path.string()));
  return result;
}

}  // namespace paulimesh
