#include "io/handshake.h"

#include <gmock/gmock.h>

#include "common/wire.h"

namespace batchstore {
namespace {

class HandshakeTest : public testing::Test {
 protected:
  // Runs the first two steps, and returns the initiator's proof.
  absl::StatusOr<Buffer> exchange_challenge(Handshake& initiator) {
    challenge_ = acceptor_.handle_payload(initiator.encode_hello()).value();
    return initiator.handle_payload(challenge_);
  }

  const Secret node_secret_ = generate_node_secret();
  const Secret client_secret_ = derive_client_secret(node_secret_);
  Handshake acceptor_ = Handshake::create_acceptor(node_secret_, {1});
  Handshake node_ = Handshake::create_initiator(Role::kNode, node_secret_, {2});
  Buffer challenge_;
};

TEST_F(HandshakeTest, CompletesOnlyAfterTheProof) {
  const Buffer proof = exchange_challenge(node_).value();
  EXPECT_TRUE(node_.is_complete());
  EXPECT_FALSE(acceptor_.is_complete());
  EXPECT_TRUE(acceptor_.handle_payload(proof).value().empty());
  EXPECT_TRUE(acceptor_.is_complete());
  EXPECT_EQ(acceptor_.get_initiator_role(), Role::kNode);
}

TEST_F(HandshakeTest, ClientProofIsRefusedForTheNodeRole) {
  Handshake client = Handshake::create_initiator(Role::kClient, client_secret_, {2});
  Handshake node_acceptor = acceptor_;
  const Buffer client_proof = exchange_challenge(client).value();
  ASSERT_TRUE(node_acceptor.handle_payload(node_.encode_hello()).ok());
  EXPECT_TRUE(absl::IsPermissionDenied(node_acceptor.handle_payload(client_proof).status()));
  EXPECT_FALSE(node_acceptor.is_complete());
}

TEST_F(HandshakeTest, ReflectedProofIsRefused) {
  ASSERT_TRUE(exchange_challenge(node_).ok());
  EXPECT_TRUE(absl::IsPermissionDenied(acceptor_.handle_payload(Bytes(challenge_).last(32)).status()));
}

TEST_F(HandshakeTest, ReplayIsRefusedByBothSides) {
  const Buffer proof = exchange_challenge(node_).value();
  Handshake later_acceptor = Handshake::create_acceptor(node_secret_, {3});
  ASSERT_TRUE(later_acceptor.handle_payload(node_.encode_hello()).ok());
  EXPECT_TRUE(absl::IsPermissionDenied(later_acceptor.handle_payload(proof).status()));
  Handshake later_node = Handshake::create_initiator(Role::kNode, node_secret_, {4});
  EXPECT_TRUE(absl::IsPermissionDenied(later_node.handle_payload(challenge_).status()));
}

TEST_F(HandshakeTest, OtherVersionIsNamedWhateverTheSizeOfItsHello) {
  Buffer hello = wire::encode(Hello{.version = 999});
  hello.resize(100);
  const absl::Status status = acceptor_.handle_payload(hello).status();
  EXPECT_TRUE(absl::IsFailedPrecondition(status));
  EXPECT_THAT(status.ToString(), testing::HasSubstr("wire version 999"));
}

TEST_F(HandshakeTest, MalformedHelloIsRefused) {
  for (const Buffer& hello : {wire::encode(Hello{.magic = {}}), wire::encode(Hello{.role = 2}), Buffer(3)}) {
    EXPECT_TRUE(absl::IsInvalidArgument(Handshake(acceptor_).handle_payload(hello).status()));
  }
}

}  // namespace
}  // namespace batchstore
