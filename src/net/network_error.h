#pragma once

#include <stdexcept>

namespace paulimesh {

// A connection failed, timed out or carried an invalid frame.
class NetworkError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The other end closed or reset an established connection.
class ConnectionClosed : public NetworkError {
 public:
  using NetworkError::NetworkError;
};

// The other end answered with an error.
class RequestRejected : public NetworkError {
 public:
  using NetworkError::NetworkError;
};

}  // namespace paulimesh
