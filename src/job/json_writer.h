#pragma once

#include <functional>
#include <string>
#include <string_view>

#include <nlohmann/json.hpp>

namespace paulimesh {

using TextSink = std::function<void(std::string_view text)>;

// Writes compact JSON in pieces of about 1 MiB, so that a large document is never held as a tree.
class JsonWriter {
 public:
  explicit JsonWriter(TextSink write_text) : write_text_(std::move(write_text)) {}

  // Starts an object or an array, for `bracket` '{' or '['. `key` is empty outside an object and needs no escapes.
  void open_container(std::string_view key, char bracket);
  void close_container(char bracket);
  void write_value(std::string_view key, const nlohmann::ordered_json& value);
  // Writes an array with one element for each of `rows`.
  template <typename Rows>
  void write_rows(std::string_view key, const Rows& rows) {
    open_container(key, '[');
    for (const auto& row : rows) write_value({}, row);
    close_container(']');
  }
  // Passes the remaining text to the sink.
  void flush_text();

 private:
  void start_element(std::string_view key);

  TextSink write_text_;
  std::string buffer_;
  bool needs_comma_ = false;
};

}  // namespace paulimesh
