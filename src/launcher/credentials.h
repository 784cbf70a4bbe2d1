#pragma once

#include <filesystem>
#include <string>

#include "http/cluster_config.h"

namespace paulimesh {

// The certificate authority and the administrator's token of one cluster, as files in a directory.
// Existing files are never replaced, so a second call only adds what is missing.
class CredentialStore {
 public:
  explicit CredentialStore(std::filesystem::path directory);

  // Throws InvalidInput if the directory has machines' files of another authority.
  void create_authority() const;

  // Fills the machine's own subdirectory, which is all that the machine needs. Its certificate is valid for `host`
  // and for loopback, as a server and as a client. Only machines that run a coordinator need the token.
  void create_machine_credentials(const std::string& machine_name, const std::string& host, bool needs_token) const;

  [[nodiscard]] std::filesystem::path get_ca_file() const { return directory_ / "ca.pem"; }
  [[nodiscard]] TlsFiles get_machine_files(const std::string& machine_name) const;
  [[nodiscard]] std::string read_administrator_token() const;
  [[nodiscard]] std::filesystem::path get_machine_token_file(const std::string& machine_name) const;

 private:
  void check_machine_files() const;
  [[nodiscard]] std::filesystem::path get_machine_directory(const std::string& machine_name) const;

  std::filesystem::path directory_;
};

}  // namespace paulimesh
