#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>

namespace paulimesh {

enum class RequestErrorKind : uint8_t {
  kUnauthorized,
  kForbidden,
  kNotFound,
  kConflict,
  kDataLost,
  kTooManyJobs,
  kUnavailable
};

// A well-formed request that cannot be served. A malformed one throws InvalidInput.
class RequestError : public std::runtime_error {
 public:
  RequestError(RequestErrorKind error_kind, const std::string& message)
      : std::runtime_error(message), kind(error_kind) {}
  RequestErrorKind kind;
};

}  // namespace paulimesh
