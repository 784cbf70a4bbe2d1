#pragma once

#include <optional>
#include <string_view>

#include "http/http_client.h"

namespace paulimesh {

// Returns the file of the live page, or the OpenAPI description, that has this URL path.
std::optional<HttpResponse> find_static_file(std::string_view path);

}  // namespace paulimesh
