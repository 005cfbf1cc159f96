#include "io/credential.h"

#include <gmock/gmock.h>

#include <fstream>
#include <set>

#include "unit/io/loop_fixture.h"

namespace batchstore {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class CredentialTest : public testing::Test {
 protected:
  const std::filesystem::path& write_file(const std::string& text) {
    std::ofstream(path_) << text;
    return path_;
  }

  const ScratchDirectory directory_;
  const std::filesystem::path path_ = directory_ / "secret";
};

TEST_F(CredentialTest, AllDerivedSecretsAreDistinct) {
  const Secret node_secret = generate_secret();
  std::set secrets{node_secret.bytes, generate_secret().bytes,
                   derive_node_key_pair(node_secret).private_key.bytes};
  for (const Role role : kClientRoles)
    secrets.insert(derive_client_credential(node_secret, role).secret.bytes);
  EXPECT_EQ(secrets.size(), 6);
}

// RFC 4231, test case 2. HMAC pads a short key with zeros.
TEST_F(CredentialTest, HmacMatchesTheStandardTestVector) {
  constexpr std::string_view kMessage = "what do ya want for nothing?";
  write_file("5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843");
  EXPECT_EQ(compute_hmac({{'J', 'e', 'f', 'e'}}, std::as_bytes(std::span(kMessage))),
            read_node_secret_file(path_).value()[0].secret);
}

TEST_F(CredentialTest, BareDigitsAreTheAdministratorsSecretOfEarlierReleases) {
  const Secret node_secret = read_node_secret_file(write_file(std::string(64, '1'))).value()[0].secret;
  EXPECT_THAT(
      read_client_secret_file(write_file("ab2d4f1f951b1aaed3a0c5c43f156fdab2c4a7aca7d854512d3ca8cf1d3151cc"))
          .value(),
      ElementsAre(Credential{Role::kAdministrator,
                             derive_client_credential(node_secret, Role::kAdministrator).secret}));
}

TEST_F(CredentialTest, FilesRoundTripWithSurroundingWhitespace) {
  const std::vector<Credential> nodes{{Role::kNode, generate_secret()}, {Role::kNode, generate_secret()}};
  EXPECT_EQ(read_node_secret_file(write_file(" " + format_credentials(nodes) + " \t\r\n\r\n")).value(),
            nodes);
  for (const Role role : kClientRoles) {
    const std::vector clients{derive_client_credential(nodes[0].secret, role)};
    EXPECT_EQ(read_client_secret_file(write_file(format_credentials(clients))).value(), clients);
    EXPECT_THAT(read_node_secret_file(path_).status().ToString(), HasSubstr("instead of the node secret"));
  }
}

TEST_F(CredentialTest, ReadErrorsNameTheFile) {
  EXPECT_TRUE(absl::IsNotFound(read_client_secret_file(path_).status()));
  const std::string digits(64, 'a');
  const std::vector<std::string> texts{"",
                                       digits.substr(1),
                                       digits + "a",
                                       std::string(64, 'g'),
                                       digits + "\n" + digits,
                                       digits + std::string(2000, ' ') + "a",
                                       "batchstore-1:reader:" + digits,
                                       "batchstore-1:node:" + digits + ":" + digits,
                                       "batchstore-2:reader:" + digits + ":" + digits};
  for (const std::string& text : texts) {
    const absl::Status status = read_client_secret_file(write_file(text)).status();
    EXPECT_TRUE(absl::IsInvalidArgument(status)) << text;
    EXPECT_THAT(status.ToString(), HasSubstr(path_.string()));
  }
}

}  // namespace
}  // namespace batchstore
