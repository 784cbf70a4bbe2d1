#pragma once

#include <filesystem>
#include <memory>
#include <string>

struct ssl_ctx_st;

namespace paulimesh {

// Mutual TLS 1.3: each end must present a certificate that the cluster's authority signed.
// Functions that take a pointer to a context use plain TCP if it is null.
class TlsContext {
 public:
  // All files are in PEM format. Throws NetworkError.
  TlsContext(const std::filesystem::path& authority_file, const std::filesystem::path& certificate_file,
             const std::filesystem::path& key_file);

  [[nodiscard]] ssl_ctx_st* get_native_handle() const { return context_.get(); }

 private:
  std::shared_ptr<ssl_ctx_st> context_;
};

// Returns the calling thread's oldest OpenSSL error and clears its error queue.
std::string take_tls_error();

}  // namespace paulimesh
