#include "launcher/credentials.h"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>
#include <unistd.h>

#include <memory>
#include <stdexcept>
#include <utility>

#include <fmt/format.h>

#include "circuit/model/job.h"
#include "launcher/files.h"
#include "protocol/random_id.h"

namespace paulimesh {
namespace {

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;
using Buffer = std::unique_ptr<BIO, decltype(&BIO_free)>;

constexpr int kValidityDays = 3650;
constexpr const char* kTokenFileName = "administrator.token";

template <typename Result>
Result check_openssl(Result result, std::string_view operation) {
  if (!result) throw std::runtime_error(fmt::format("cannot {}: OpenSSL error {:#x}", operation, ERR_get_error()));
  return result;
}

Key generate_key() { return {check_openssl(EVP_EC_gen("P-256"), "generate a key"), EVP_PKEY_free}; }

Buffer open_pem_file(const std::filesystem::path& path) {
  return {check_openssl(BIO_new_file(path.c_str(), "r"), "open " + path.string()), BIO_free};
}

// Leaves a file that has these contents alone. Another gets the owner of its directory, who may be the service's user.
void update_credential_file(const std::filesystem::path& path, std::string_view contents) {
  if (std::filesystem::exists(path) && read_text_file(path) == contents) return;
  write_private_file(path, contents);
  struct stat directory {};
  if (geteuid() == 0 && stat(path.parent_path().c_str(), &directory) == 0) {
    std::ignore = lchown(path.c_str(), directory.st_uid, directory.st_gid);
  }
}

template <typename Writer>
void write_pem_file(const std::filesystem::path& path, Writer write_pem) {
  const Buffer buffer(BIO_new(BIO_s_mem()), BIO_free);
  check_openssl(write_pem(buffer.get()), "encode " + path.string());
  char* data = nullptr;
  const auto byte_count = static_cast<size_t>(BIO_get_mem_data(buffer.get(), &data));
  update_credential_file(path, {data, byte_count});
}

// The certificate is written last, so its existence implies that of the key.
void write_identity(const TlsFiles& files, EVP_PKEY* key, X509* certificate) {
  write_pem_file(files.key_file,
                 [&](BIO* out) { return PEM_write_bio_PrivateKey(out, key, nullptr, nullptr, 0, nullptr, nullptr); });
  write_pem_file(files.certificate_file, [&](BIO* out) { return PEM_write_bio_X509(out, certificate); });
}

// Self-signed if `issuer` is null.
Certificate sign_certificate(const std::string& common_name, EVP_PKEY* key, X509* issuer, EVP_PKEY* issuer_key,
                             std::vector<std::pair<int, std::string>> extensions) {
  Certificate certificate(X509_new(), X509_free);
  X509* subject = certificate.get();
  if (issuer == nullptr) issuer = subject;
  X509_set_version(subject, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(subject), std::stoull(generate_random_id(8), nullptr, 16));
  X509_time_adj_ex(X509_getm_notBefore(subject), -1, 0, nullptr);  // One day of clock skew.
  X509_time_adj_ex(X509_getm_notAfter(subject), kValidityDays, 0, nullptr);
  X509_set_pubkey(subject, key);
  check_openssl(X509_NAME_add_entry_by_txt(X509_get_subject_name(subject), "CN", MBSTRING_UTF8,
                                           reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1, 0),
                "set the common name " + common_name);
  X509_set_issuer_name(subject, X509_get_subject_name(issuer));

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, subject, nullptr, nullptr, 0);
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  extensions.emplace_back(NID_authority_key_identifier, "keyid");
  for (const auto& [identifier, value] : extensions) {
    X509_EXTENSION* extension =
        check_openssl(X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()), "encode " + value);
    X509_add_ext(subject, extension, -1);
    X509_EXTENSION_free(extension);
  }
  check_openssl(X509_sign(subject, issuer_key, EVP_sha256()), "sign a certificate");
  return certificate;
}

std::string format_alternative_names(const std::string& host) {
  in6_addr address{};
  const bool is_address =
      inet_pton(AF_INET, host.c_str(), &address) == 1 || inet_pton(AF_INET6, host.c_str(), &address) == 1;
  return fmt::format("{}:{},DNS:localhost,IP:127.0.0.1", is_address ? "IP" : "DNS", host);
}

}  // namespace

CredentialStore::CredentialStore(std::filesystem::path directory) : directory_(std::move(directory)) {}

void CredentialStore::check_machine_files() const {
  if (!std::filesystem::exists(directory_ / "machines")) return;
  for (const auto& machine : std::filesystem::directory_iterator(directory_ / "machines")) {
    for (const char* name : {"ca.pem", kTokenFileName}) {
      const std::filesystem::path copy = machine.path() / name;
      const std::filesystem::path original = directory_ / name;
      if (!std::filesystem::exists(copy)) continue;
      // A token may have been edited on purpose.
      if (std::filesystem::exists(original) &&
          (copy.filename() == kTokenFileName || read_text_file(original) == read_text_file(copy))) {
        continue;
      }
      throw InvalidInput(
          fmt::format("{} is not a copy of {}; create credentials on the machine that has the cluster's "
                      "ca.key, or delete {} to replace them all",
                      copy.string(), original.string(), directory_.string()));
    }
  }
}

void CredentialStore::create_authority() const {
  check_machine_files();
  if (!std::filesystem::exists(get_ca_file())) {
    const Key key = generate_key();
    const Certificate certificate = sign_certificate(
        "paulimesh CA " + generate_random_id(4), key.get(), nullptr, key.get(),
        {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"}, {NID_key_usage, "critical,keyCertSign,cRLSign"}});
    write_identity({.ca_file = {}, .certificate_file = get_ca_file(), .key_file = directory_ / "ca.key"}, key.get(),
                   certificate.get());
  }
  if (!std::filesystem::exists(directory_ / kTokenFileName)) {
    write_private_file(directory_ / kTokenFileName, generate_random_id(32));
  }
}

void CredentialStore::create_machine_credentials(const std::string& machine_name, const std::string& host,
                                                 bool needs_token) const {
  if (needs_token)
    update_credential_file(get_machine_directory(machine_name) / kTokenFileName, read_administrator_token());
  const TlsFiles files = get_machine_files(machine_name);
  if (std::filesystem::exists(files.certificate_file)) {
    const Certificate existing(
        PEM_read_bio_X509(open_pem_file(files.certificate_file).get(), nullptr, nullptr, nullptr), X509_free);
    if (existing && (X509_check_ip_asc(existing.get(), host.c_str(), 0) == 1 ||
                     X509_check_host(existing.get(), host.data(), host.size(), 0, nullptr) == 1)) {
      return;
    }
    throw InvalidInput(fmt::format("{} is not valid for the host {}; delete its directory, and repeat the command",
                                   files.certificate_file.string(), host));
  }
  const Certificate authority(
      check_openssl(PEM_read_bio_X509(open_pem_file(get_ca_file()).get(), nullptr, nullptr, nullptr), "parse ca.pem"),
      X509_free);
  const Key authority_key(
      check_openssl(PEM_read_bio_PrivateKey(open_pem_file(directory_ / "ca.key").get(), nullptr, nullptr, nullptr),
                    "parse ca.key"),
      EVP_PKEY_free);
  const Key key = generate_key();
  const Certificate certificate = sign_certificate(machine_name, key.get(), authority.get(), authority_key.get(),
                                                   {{NID_basic_constraints, "critical,CA:FALSE"},
                                                    {NID_key_usage, "critical,digitalSignature"},
                                                    {NID_ext_key_usage, "serverAuth,clientAuth"},
                                                    {NID_subject_alt_name, format_alternative_names(host)}});
  update_credential_file(files.ca_file, read_text_file(get_ca_file()));
  write_identity(files, key.get(), certificate.get());
}

TlsFiles CredentialStore::get_machine_files(const std::string& machine_name) const {
  const std::filesystem::path directory = get_machine_directory(machine_name);
  return {.ca_file = directory / "ca.pem",
          .certificate_file = directory / "machine.pem",
          .key_file = directory / "machine.key"};
}

std::string CredentialStore::read_administrator_token() const { return read_text_file(directory_ / kTokenFileName); }

std::filesystem::path CredentialStore::get_machine_token_file(const std::string& machine_name) const {
  return get_machine_directory(machine_name) / kTokenFileName;
}

std::filesystem::path CredentialStore::get_machine_directory(const std::string& machine_name) const {
  return directory_ / "machines" / machine_name;
}

}  // namespace paulimesh
