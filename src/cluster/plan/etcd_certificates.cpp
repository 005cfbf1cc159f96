#include "cluster/plan/etcd_certificates.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>
#include <random>

#include "cluster/node.h"
#include "config/config_validation.h"
#include "config/text_file.h"

namespace batchstore {
namespace {

template <typename Object, auto kFree>
using OpensslPointer = std::unique_ptr<Object, std::integral_constant<decltype(kFree), kFree>>;

// RFC 5280's value for a certificate without an expiry date. An expiry would stop every view change.
constexpr const char* kNoExpiry = "99991231235959Z";
constexpr int64_t kClockSkewSeconds = 86400;

struct Identity {
  OpensslPointer<EVP_PKEY, EVP_PKEY_free> key{EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")};
  OpensslPointer<X509, X509_free> certificate{X509_new()};
};

using Extensions = std::vector<std::pair<int, std::string>>;

absl::Status get_openssl_error() {
  return absl::InternalError(
      fmt::format("cannot create the etcd certificates: {}", ERR_error_string(ERR_get_error(), nullptr)));
}

// The subject has no common name, because etcd's JSON gateway refuses one when authentication is enabled.
bool sign_certificate(const Identity& subject, const Identity& issuer, int serial_number, const char* unit,
                      const Extensions& extensions) {
  X509* certificate = subject.certificate.get();
  if (!subject.key || certificate == nullptr || X509_set_version(certificate, X509_VERSION_3) != 1 ||
      ASN1_INTEGER_set(X509_get_serialNumber(certificate), serial_number) != 1 ||
      X509_gmtime_adj(X509_getm_notBefore(certificate), -kClockSkewSeconds) == nullptr ||
      ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), kNoExpiry) != 1 ||
      X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "OU", MBSTRING_ASC,
                                 reinterpret_cast<const unsigned char*>(unit), -1, -1, 0) != 1 ||
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())) != 1 ||
      X509_set_pubkey(certificate, subject.key.get()) != 1) {
    return false;
  }
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const OpensslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()));
    if (!extension || X509_add_ext(certificate, extension.get(), -1) != 1) return false;
  }
  return X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0;
}

absl::Status write_pem_file(const std::filesystem::path& path, mode_t mode, const auto& encode) {
  const OpensslPointer<BIO, BIO_free> buffer(BIO_new(BIO_s_mem()));
  if (!buffer || encode(buffer.get()) != 1) return get_openssl_error();
  BUF_MEM* memory = nullptr;
  BIO_get_mem_ptr(buffer.get(), &memory);
  return write_text_file(path, {memory->data, memory->length}, mode);
}

absl::Status write_certificate(const Identity& identity, const std::filesystem::path& path) {
  return write_pem_file(path, kPublicFileMode,
                        [&](BIO* buffer) { return PEM_write_bio_X509(buffer, identity.certificate.get()); });
}

absl::Status write_key(const Identity& identity, const std::filesystem::path& path) {
  return write_pem_file(path, kPrivateFileMode, [&](BIO* buffer) {
    return PEM_write_bio_PrivateKey(buffer, identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

// The gateway connects to its own member through the listen address, which may be a loopback or wildcard one.
std::string format_alternative_names(const EtcdConfig& etcd) {
  std::string names = "DNS:localhost,IP:127.0.0.1,IP:0.0.0.0";
  for (const NodeConfig& member : etcd.members) {
    const std::string host = get_host(member);
    names += (is_ip_literal(host) ? ",IP:" : ",DNS:") + host;
  }
  return names;
}

bool sign_authority(const Identity& authority) {
  const std::string unit = fmt::format("batchstore etcd authority {:08x}", std::random_device()());
  return sign_certificate(authority, authority, 1, unit.c_str(),
                          {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                           {NID_key_usage, "critical,keyCertSign"},
                           {NID_subject_key_identifier, "hash"}});
}

// Writes `authority` after `earlier_authorities`, and the members' identity.
absl::Status write_member_files(const EtcdConfig& etcd, const Identity& authority,
                                const std::string& earlier_authorities) {
  const Identity member;
  // A member is also a TLS client: of its peers, and of itself through the gateway.
  if (!sign_authority(authority) ||
      !sign_certificate(member, authority, 2, "batchstore etcd member",
                        {{NID_ext_key_usage, "serverAuth,clientAuth"},
                         {NID_authority_key_identifier, "keyid"},
                         {NID_subject_alt_name, format_alternative_names(etcd)}})) {
    return get_openssl_error();
  }
  BATCHSTORE_RETURN_IF_ERROR(write_pem_file(etcd.ca_file, kPublicFileMode, [&](BIO* buffer) {
    return BIO_puts(buffer, earlier_authorities.c_str()) < 0
               ? 0
               : PEM_write_bio_X509(buffer, authority.certificate.get());
  }));
  BATCHSTORE_RETURN_IF_ERROR(write_certificate(member, etcd.member_certificate_file));
  return write_key(member, etcd.member_key_file);
}

}  // namespace

absl::Status write_etcd_certificates(const EtcdConfig& etcd) {
  const Identity authority;
  const Identity client;
  BATCHSTORE_RETURN_IF_ERROR(write_member_files(etcd, authority, ""));
  if (!sign_certificate(client, authority, 3, "batchstore etcd client",
                        {{NID_ext_key_usage, "clientAuth"}, {NID_authority_key_identifier, "keyid"}})) {
    return get_openssl_error();
  }
  BATCHSTORE_RETURN_IF_ERROR(write_certificate(client, etcd.certificate_file));
  return write_key(client, etcd.key_file);
}

absl::Status renew_member_certificate(const EtcdConfig& etcd) {
  BATCHSTORE_ASSIGN_OR_RETURN(const std::string authorities, read_text_file(etcd.ca_file, kMaxPemBytes));
  return write_member_files(etcd, Identity(), authorities);
}

absl::StatusOr<std::time_t> read_certificate_time(const EtcdConfig& etcd) {
  BATCHSTORE_ASSIGN_OR_RETURN(const std::string text, read_text_file(etcd.certificate_file, kMaxPemBytes));
  const std::unique_ptr<BIO, decltype(&BIO_free)> buffer(BIO_new_mem_buf(text.c_str(), -1), BIO_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(
      PEM_read_bio_X509(buffer.get(), nullptr, nullptr, nullptr), X509_free);
  std::tm start_time{};
  if (!certificate || ASN1_TIME_to_tm(X509_get0_notBefore(certificate.get()), &start_time) != 1)
    return get_openssl_error();
  return timegm(&start_time) + kClockSkewSeconds;
}

}  // namespace batchstore
