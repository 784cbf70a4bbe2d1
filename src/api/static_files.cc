#include "api/static_files.h"

#include <map>

namespace paulimesh {

std::optional<HttpResponse> find_static_file(std::string_view path) {
  static const std::map<std::string_view, std::string_view> files = {
#include "embedded_files.inc"
  };
  static const std::map<std::string_view, std::string> content_types = {{".html", "text/html; charset=utf-8"},
                                                                        {".js", "text/javascript; charset=utf-8"},
                                                                        {".css", "text/css; charset=utf-8"},
                                                                        {".svg", "image/svg+xml"},
                                                                        {".yaml", "application/yaml"}};
  if (path == "/") path = "/index.html";
  if (path == "/v1/openapi.yaml") path = "/openapi.yaml";
  const auto file = path.starts_with('/') ? files.find(path.substr(1)) : files.end();
  if (file == files.end()) return std::nullopt;
  const auto type = content_types.find(path.substr(path.rfind('.')));
  if (type == content_types.end()) return std::nullopt;
  return HttpResponse{200, std::string(file->second), {{"content-type", type->second}}};
}

}  // namespace paulimesh
