#include "job/json_writer.h"

namespace paulimesh {
namespace {

constexpr size_t kPieceBytes = size_t{1} << 20;

}  // namespace

void JsonWriter::start_element(std::string_view key) {
  if (buffer_.size() >= kPieceBytes) flush_text();
  if (needs_comma_) buffer_ += ',';
  if (!key.empty()) buffer_.append("\"").append(key).append("\":");
}

void JsonWriter::open_container(std::string_view key, char bracket) {
  start_element(key);
  buffer_ += bracket;
  needs_comma_ = false;
}

void JsonWriter::close_container(char bracket) {
  buffer_ += bracket;
  needs_comma_ = true;
}

void JsonWriter::write_value(std::string_view key, const nlohmann::ordered_json& value) {
  start_element(key);
  buffer_ += value.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace);
  needs_comma_ = true;
}

void JsonWriter::flush_text() {
  write_text_(buffer_);
  buffer_.clear();
}

}  // namespace paulimesh
