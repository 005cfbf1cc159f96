#include "io/secret.h"

#include <gmock/gmock.h>

#include <fstream>

#include "unit/io/loop_fixture.h"

namespace batchstore {
namespace {

namespace fs = std::filesystem;

TEST(SecretTest, SecretsAreDistinct) {
  const Secret node_secret = generate_node_secret();
  EXPECT_NE(node_secret, generate_node_secret());
  EXPECT_NE(node_secret, derive_client_secret(node_secret));
  EXPECT_EQ(derive_client_secret(node_secret), derive_client_secret(node_secret));
}

// RFC 4231, test case 2. HMAC pads a short key with zeros.
TEST(SecretTest, HmacMatchesTheStandardTestVector) {
  constexpr std::string_view kMessage = "what do ya want for nothing?";
  const Secret result = compute_hmac({{'J', 'e', 'f', 'e'}}, std::as_bytes(std::span(kMessage)));
  const ScratchDirectory directory;
  std::ofstream(directory / "hmac") << "5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843";
  EXPECT_EQ(result, read_secret_file(directory / "hmac").value());
}

TEST(SecretTest, FileIsPrivateAndNeverReplaced) {
  const ScratchDirectory directory;
  const Secret secret = generate_node_secret();
  ASSERT_TRUE(write_secret_file(directory / "secret", secret).ok());
  EXPECT_EQ(fs::status(directory / "secret").permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_TRUE(absl::IsAlreadyExists(write_secret_file(directory / "secret", generate_node_secret())));
  EXPECT_EQ(read_secret_file(directory / "secret").value(), secret);
}

TEST(SecretTest, ReadIgnoresSurroundingWhitespace) {
  const ScratchDirectory directory;
  std::ofstream(directory / "secret") << " " << std::string(64, 'F') << " \t\r\n\r\n";
  EXPECT_THAT(read_secret_file(directory / "secret").value().bytes, testing::Each(0xff));
}

TEST(SecretTest, ReadErrorsNameTheFile) {
  const ScratchDirectory directory;
  const fs::path path = directory / "secret";
  EXPECT_TRUE(absl::IsNotFound(read_secret_file(path).status()));
  for (const std::string& text :
       {std::string(), std::string(63, 'a'), std::string(65, 'a'), std::string(64, 'g'),
        std::string(64, 'a') + std::string(2000, ' ') + "a"}) {
    std::ofstream(path) << text;
    const absl::Status status = read_secret_file(path).status();
    EXPECT_TRUE(absl::IsInvalidArgument(status)) << text;
    EXPECT_THAT(status.ToString(), testing::HasSubstr(path.string()));
  }
}

}  // namespace
}  // namespace batchstore
