#pragma once

#include <string>
#include <string_view>

#include "api/http_server.h"

namespace paulimesh {

// The body of a response with status 200. A short one is buffered, so that a failure can still become an error that the
// client retries. A long one is streamed, so that it is never in memory whole.
class ResponseStream {
 public:
  explicit ResponseStream(HttpExchange& exchange) : exchange_(exchange) {}

  [[nodiscard]] BodySink make_sink() {
    return [this](std::string_view text) {
      buffer_ += text;
      if (buffer_.size() < kMaxBufferedBytes) return;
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

  void flush_buffer() {
    exchange_.write_chunk(buffer_);
    buffer_.clear();
  }

  HttpExchange& exchange_;
  std::string buffer_;
  bool is_streaming_ = false;
};

}  // namespace paulimesh
