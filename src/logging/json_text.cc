#include "logging/json_text.h"

#include <vector>

namespace paulimesh {
namespace {

class OrderedJsonBuilder final : public nlohmann::json_sax<nlohmann::ordered_json> {
 public:
  using Json = nlohmann::ordered_json;

  explicit OrderedJsonBuilder(Json& document) : document_(document) {}

  bool null() override { return add_value(nullptr); }
  bool boolean(bool value) override { return add_value(value); }
  bool number_integer(number_integer_t value) override { return add_value(value); }
  bool number_unsigned(number_unsigned_t value) override { return add_value(value); }
  bool number_float(number_float_t value, const string_t& /*text*/) override { return add_value(value); }
  bool string(string_t& value) override { return add_value(std::move(value)); }
  bool binary(binary_t& /*value*/) override { return false; }
  bool start_object(size_t /*size*/) override { return open_container(Json::object()); }
  bool start_array(size_t /*size*/) override { return open_container(Json::array()); }
  bool end_object() override { return close_container(); }
  bool end_array() override { return close_container(); }
  bool parse_error(size_t /*position*/, const std::string& /*token*/, const Json::exception& /*error*/) override {
    return false;
  }

  bool key(string_t& name) override {
    containers_.back().members.emplace_back(std::move(name), nullptr);
    return true;
  }

 private:
  struct Container {
    Json value;
    // An object's members until it ends. Its own vector has constant keys, so it would copy the values as it grows.
    std::vector<std::pair<std::string, Json>> members;
  };

  bool add_value(Json value) {
    if (containers_.empty()) {
      document_ = std::move(value);
    } else if (Container& container = containers_.back(); container.value.is_array()) {
      container.value.push_back(std::move(value));
    } else {
      container.members.back().second = std::move(value);
    }
    return true;
  }

  bool open_container(Json value) {
    containers_.emplace_back().value = std::move(value);
    return true;
  }

  bool close_container() {
    Container container = std::move(containers_.back());
    containers_.pop_back();
    if (auto* object = container.value.get_ptr<Json::object_t*>()) {
      object->reserve(container.members.size());
      for (auto& [name, value] : container.members) object->emplace_back(std::move(name), std::move(value));
    }
    return add_value(std::move(container.value));
  }

  Json& document_;
  std::vector<Container> containers_;
};

}  // namespace

nlohmann::ordered_json parse_ordered_json(std::string_view text) {
  nlohmann::ordered_json document;
  OrderedJsonBuilder builder(document);
  if (!nlohmann::ordered_json::sax_parse(text, &builder)) return nlohmann::ordered_json::value_t::discarded;
  return document;
}

}  // namespace paulimesh
