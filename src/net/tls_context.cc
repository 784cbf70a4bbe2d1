#include "net/tls_context.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <csignal>

#include "net/network_error.h"

namespace paulimesh {

std::string take_tls_error() {
  std::array<char, 256> text{};
  ERR_error_string_n(ERR_get_error(), text.data(), text.size());
  ERR_clear_error();
  return text.data();
}

TlsContext::TlsContext(const std::filesystem::path& authority_file, const std::filesystem::path& certificate_file,
                       const std::filesystem::path& key_file)
    : context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  // OpenSSL writes to sockets without MSG_NOSIGNAL.
  std::signal(SIGPIPE, SIG_IGN);
  SSL_CTX* context = context_.get();
  const auto check_loaded = [](int status, const std::filesystem::path& path) {
    if (status != 1) throw NetworkError(fmt::format("cannot load TLS file {}: {}", path.string(), take_tls_error()));
  };
  check_loaded(SSL_CTX_load_verify_file(context, authority_file.c_str()), authority_file);
  check_loaded(SSL_CTX_use_certificate_chain_file(context, certificate_file.c_str()), certificate_file);
  check_loaded(SSL_CTX_use_PrivateKey_file(context, key_file.c_str(), SSL_FILETYPE_PEM), key_file);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256");
  // Unread session tickets would turn close() into a reset, which discards data in flight.
  SSL_CTX_set_num_tickets(context, 0);
  // Frames carry their length, so truncation is detected without a TLS shutdown alert.
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_mode(context,
                   SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER | SSL_MODE_RELEASE_BUFFERS);
}

}  // namespace paulimesh
