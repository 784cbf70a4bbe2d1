#include "circuit/job_file/json_syntax.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <vector>

#include "circuit/model/input_limits.h"
#include "circuit/model/text.h"

namespace paulimesh {
namespace {

// Tracks the field path up to the first error.
class SyntaxChecker final : public nlohmann::json_sax<nlohmann::json> {
 public:
  explicit SyntaxChecker(std::string_view text) : text_(text) {}

  [[nodiscard]] const std::optional<std::string>& get_error() const { return error_; }

  bool null() override { return finish_value(); }
  bool boolean(bool /*value*/) override { return finish_value(); }
  bool number_integer(number_integer_t /*value*/) override { return finish_value(); }
  bool number_unsigned(number_unsigned_t /*value*/) override { return finish_value(); }
  bool number_float(number_float_t /*value*/, const string_t& literal) override {
    if (literal.find_first_of(".eE") != string_t::npos) return finish_value();
    return set_error(fmt::format("the integer {} exceeds 64 bits", quote_text(literal)));
  }
  bool string(string_t& /*value*/) override { return finish_value(); }
  bool binary(binary_t& /*value*/) override { return finish_value(); }
  bool start_object(size_t /*count*/) override { return open_container(false); }
  bool start_array(size_t /*count*/) override { return open_container(true); }
  bool end_object() override { return close_container(); }
  bool end_array() override { return close_container(); }
  bool key(string_t& key) override {
    containers_.back().key = key;
    return true;
  }

  bool parse_error(size_t position, const std::string& /*token*/, const nlohmann::json::exception& error) override {
    // The library's text is "[id] parse error at ...: syntax error while parsing X - CAUSE; last read: ...".
    std::string_view cause = error.what();
    const size_t separator = cause.find(" - ");
    cause = separator == std::string_view::npos ? "number out of range" : cause.substr(separator + 3);
    cause = cause.substr(0, cause.find("; last read"));

    constexpr size_t kContextBytes = 24;
    const size_t offset = std::min(position - 1, text_.size());
    const std::string_view prefix = text_.substr(0, offset);
    const size_t line_start = prefix.rfind('\n') + 1;
    const size_t context_start = std::max(line_start, offset - std::min(offset, kContextBytes));
    const std::string_view context = text_.substr(context_start, 2 * kContextBytes);
    return set_error(fmt::format("invalid JSON (UTF-8) at line {}, column {}, near {}: {}",
                                 std::ranges::count(prefix, '\n') + 1, offset - line_start + 1,
                                 quote_text(context.substr(0, context.find('\n'))), cause));
  }

 private:
  struct Container {
    bool is_array = false;
    size_t index = 0;
    std::optional<std::string> key;
  };

  bool finish_value() {
    if (!containers_.empty()) {
      ++containers_.back().index;
      containers_.back().key.reset();
    }
    return true;
  }

  bool open_container(bool is_array) {
    if (containers_.size() == kMaxJsonDepth) {
      return set_error(fmt::format("nesting exceeds the limit of {} levels", kMaxJsonDepth));
    }
    containers_.emplace_back().is_array = is_array;
    return true;
  }

  bool close_container() {
    containers_.pop_back();
    return finish_value();
  }

  bool set_error(const std::string& message) {
    std::string path;
    for (const Container& container : containers_) {
      if (container.is_array) path += fmt::format("[{}]", container.index);
      if (container.key) path += format_member_path(*container.key);
    }
    error_ = path.empty() ? message : fmt::format("{}: {}", path.substr(path.starts_with('.') ? 1 : 0), message);
    return false;
  }

  std::string_view text_;
  std::vector<Container> containers_;
  std::optional<std::string> error_;
};

}  // namespace

std::optional<std::string> find_json_syntax_error(std::string_view text) {
  SyntaxChecker checker(text);
  nlohmann::json::sax_parse(text, &checker);
  return checker.get_error();
}

std::string format_member_path(std::string_view key) {
  const bool is_identifier =
      !key.empty() && key.size() <= kMaxNameBytes && std::ranges::all_of(key, [](unsigned char character) {
        return character == '_' || std::isalnum(character) != 0;
      });
  return is_identifier ? fmt::format(".{}", key) : fmt::format("[{}]", quote_text(key));
}

}  // namespace paulimesh
