#pragma once

#include <simdjson.h>

#include <algorithm>
#include <cstdint>
#include <initializer_list>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/heap_meter.h"
#include "circuit/model/input_limits.h"

namespace paulimesh {

// How far a probability, a sum of them or a Bloch vector's length may pass its limit. It covers numbers that were
// computed in single precision or printed with six digits.
inline constexpr double kInputRoundingTolerance = 1e-5;

// A value in a JSON document, with typed accessors that throw InvalidInput with the file, the field path and the value.
// A field refers to its parent, which must outlive it; the path is only formatted for an error.
class JsonField {
 public:
  JsonField(simdjson::dom::element root, std::string_view source_name) : element_(root), key_(source_name) {}

  [[noreturn]] void throw_error(std::string_view message) const;
  // Throws "expected `expectation`, got <value>".
  [[noreturn]] void throw_unexpected(std::string_view expectation) const;
  // Returns "file: path".
  [[nodiscard]] std::string format_location() const;
  [[nodiscard]] std::string format_value() const;
  [[nodiscard]] std::string format_json() const { return simdjson::minify(element_); }

  [[nodiscard]] bool is_array() const { return element_.is_array(); }
  [[nodiscard]] bool is_object() const { return element_.is_object(); }
  [[nodiscard]] bool is_string() const { return element_.is_string(); }

  [[nodiscard]] bool get_boolean() const;
  [[nodiscard]] double get_number(double minimum = -kMaxMagnitude, double maximum = kMaxMagnitude) const;
  // Returns a number from 0 to `maximum`. One that is outside by at most kInputRoundingTolerance is clamped.
  [[nodiscard]] double get_probability(double maximum = 1) const;
  // Accepts integral values in any notation, such as 1e6.
  template <typename Integer>
  [[nodiscard]] Integer get_integer(int64_t minimum, int64_t maximum) const {
    return static_cast<Integer>(get_int64(minimum, maximum));
  }
  [[nodiscard]] std::string_view get_string() const;
  // Returns a string of at most kMaxNameBytes without control characters.
  [[nodiscard]] std::string get_name() const;
  // Returns the member of `keywords` that equals the string, ignoring case and white space.
  [[nodiscard]] std::string_view get_keyword(std::initializer_list<std::string_view> keywords) const;

  // Returns the element count of an array.
  size_t check_array(size_t minimum_count, size_t maximum_count) const;  // NOLINT(modernize-use-nodiscard)
  // Requires an object whose keys are distinct and among `allowed_keys` (at most 64).
  void check_object(std::initializer_list<std::string_view> allowed_keys) const;
  // Requires an object with exactly one of `keys`, and returns that key.
  [[nodiscard]] std::string_view select_key(std::initializer_list<std::string_view> keys) const;

  [[nodiscard]] std::optional<JsonField> find_member(std::string_view key) const&;
  [[nodiscard]] JsonField get_member(std::string_view key) const&;
  // Returns the elements of an array of length 2.
  [[nodiscard]] std::pair<JsonField, JsonField> get_pair() const&;
  void get_pair() const&& = delete;
  void find_member(std::string_view key) const&& = delete;
  void get_member(std::string_view key) const&& = delete;

  // Calls visit(element) for each element of an array.
  template <typename Visitor>
  void visit_elements(const Visitor& visit) const {
    size_t index = 0;
    for (const simdjson::dom::element element : get_array()) visit(JsonField(element, this, {}, index++));
  }

  // Calls visit(element) for each element of an array of 1 to `maximum_count` elements, or visit(*this) otherwise.
  template <typename Visitor>
  void visit_value_or_elements(size_t maximum_count, const Visitor& visit) const {
    if (!is_array()) return visit(*this);
    check_array(1, maximum_count);
    visit_elements(visit);
  }

  // Calls visit(key, value) for each member of an object.
  template <typename Visitor>
  void visit_members(const Visitor& visit) const {
    for (const auto [key, value] : get_object()) visit(key, JsonField(value, this, key, kNoIndex));
  }

 private:
  static constexpr size_t kNoIndex = std::numeric_limits<size_t>::max();

  JsonField(simdjson::dom::element element, const JsonField* parent, std::string_view key, size_t index)
      : element_(element), parent_(parent), key_(key), index_(index) {}

  [[nodiscard]] int64_t get_int64(int64_t minimum, int64_t maximum) const;
  [[nodiscard]] simdjson::dom::array get_array() const;
  [[nodiscard]] simdjson::dom::object get_object() const;

  simdjson::dom::element element_;
  const JsonField* parent_ = nullptr;
  std::string_view key_;  // The source name for the root.
  size_t index_ = kNoIndex;
};

// Owns a parsed document. `source_name` must outlive it. The constructor throws InvalidInput.
class JsonDocument {
 public:
  JsonDocument(std::string_view text, std::string_view source_name);

  [[nodiscard]] const JsonField& get_root() const { return root_; }

 private:
  // simdjson allocates for the densest text, about 15 times its size, so a heap meter counts only the written part.
  struct Storage {
    Storage() = default;
    ~Storage();
    Storage(const Storage&) = delete;
    Storage& operator=(const Storage&) = delete;

    simdjson::dom::element parse_text(std::string_view text, std::string_view source_name);

    std::optional<HeapCharge> charge;
    simdjson::dom::document document;
  };

  Storage storage_;
  JsonField root_;
};

}  // namespace paulimesh
