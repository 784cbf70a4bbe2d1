#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>

#include "api/http_server.h"

namespace paulimesh {

// The body of a response with status 200. A short one is buffered, so that a failure can still become an error that the
// client retries. A long one is streamed, so that it is never in memory whole, and a slow one, so that its client sees
// progress.
class ResponseStream {
 public:
  explicit ResponseStream(HttpExchange& exchange) : exchange_(exchange) {}

  [[nodiscard]] BodySink make_sink() {
    return [this](std::string_view text) {
      buffer_ += text;
      const auto now = std::chrono::steady_clock::now();
      if (!flush_time_) flush_time_ = now + kMaxBufferingTime;
      if (buffer_.size() < kMaxBufferedBytes && now < *flush_time_) return;
      is_streaming_ = true;
      flush_buffer();
    };
  }

  HttpResponse finish_response() {
    if (is_streaming_) flush_buffer();
    return {200, std::move(buffer_)};
  }

 private:
  static constexpr size_t kMaxBufferedBytes = 1 << 20;
  static constexpr std::chrono::seconds kMaxBufferingTime{10};

  void flush_buffer() {
    exchange_.write_chunk(buffer_);
    buffer_.clear();
    flush_time_.reset();
  }

  HttpExchange& exchange_;
  std::string buffer_;
  std::optional<std::chrono::steady_clock::time_point> flush_time_;
  bool is_streaming_ = false;
};

}  // namespace paulimesh
