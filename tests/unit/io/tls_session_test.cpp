#include <gmock/gmock.h>

#include "support/tls_pair.h"

namespace batchstore {
namespace {

class TlsSessionTest : public testing::Test {
 protected:
  const Secret node_secret_ = generate_secret();
  const Credential reader_ = derive_client_credential(node_secret_, Role::kReader);
  TlsParameters initiator_{.key_ring = make_key_ring(reader_)};
  TlsParameters acceptor_{.key_ring = make_key_ring({Role::kNode, node_secret_}), .is_acceptor = true};
};

TEST_F(TlsSessionTest, IsCleartextOnlyIfBothEndsAllowIt) {
  for (const unsigned choices : {0, 1, 2, 3}) {
    initiator_.allows_cleartext = (choices & 1U) != 0;
    acceptor_.allows_cleartext = (choices & 2U) != 0;
    TlsPair pair(initiator_, acceptor_);
    ASSERT_EQ(pair.run_handshake(), absl::OkStatus());
    EXPECT_EQ(pair.initiator.is_cleartext(), choices == 3);
    EXPECT_EQ(pair.acceptor.is_cleartext(), choices == 3);
  }
}

TEST_F(TlsSessionTest, NegotiatesTheNewestCommonWireVersion) {
  initiator_.wire_versions = {4, 6};
  for (const auto& [versions, expected] : {std::pair(WireVersionRange{5, 9}, 6), {{4, 5}, 5}, {{4, 4}, 4}}) {
    acceptor_.wire_versions = versions;
    TlsPair pair(initiator_, acceptor_);
    ASSERT_EQ(pair.run_handshake(), absl::OkStatus());
    EXPECT_EQ(pair.initiator.get_wire_version(), expected);
    EXPECT_EQ(pair.acceptor.get_wire_version(), expected);
  }
}

TEST_F(TlsSessionTest, ExportsKeysPerConnectionAndDirection) {
  TlsPair first(initiator_, acceptor_);
  TlsPair second(initiator_, acceptor_);
  ASSERT_TRUE(first.run_handshake().ok() && second.run_handshake().ok());
  const ExportedKeys keys = first.initiator.export_keys();
  EXPECT_EQ(keys.outgoing.secret, first.acceptor.export_keys().incoming.secret);
  EXPECT_NE(keys.outgoing.secret, keys.incoming.secret);
  EXPECT_NE(keys.outgoing.secret, second.initiator.export_keys().outgoing.secret);
}

TEST_F(TlsSessionTest, BothEndsRefuseTheFlightsOfAnEarlierHandshake) {
  std::vector<Buffer> flights;
  TlsPair earlier(initiator_, acceptor_);
  ASSERT_TRUE(earlier.run_handshake([&](Buffer& flight) { flights.push_back(flight); }).ok());
  TlsPair later(initiator_, acceptor_);
  const auto receive_flight = [](TlsSession& session, Bytes flight) {
    return session.advance_handshake(flight);
  };
  ASSERT_TRUE(receive_flight(later.acceptor, flights.at(0)).ok());
  EXPECT_FALSE(receive_flight(later.acceptor, flights.at(2)).ok());
  ASSERT_TRUE(receive_flight(later.initiator, {}).ok());
  EXPECT_FALSE(receive_flight(later.initiator, flights.at(1)).ok());
}

TEST_F(TlsSessionTest, RecordsHideTheirContentAndDetectChangesAndReplays) {
  const Buffer plaintext(64, std::byte{'x'});
  Buffer buffer(1000);
  for (const bool is_replay : {false, true}) {
    TlsPair pair(initiator_, acceptor_);
    ASSERT_TRUE(pair.run_handshake().ok() && pair.initiator.encrypt_bytes(plaintext).ok());
    Buffer record = take_output(pair.initiator);
    EXPECT_TRUE(std::ranges::search(record, Bytes(plaintext).first(8)).empty());
    Bytes input = record;
    if (is_replay) {
      EXPECT_TRUE(std::ranges::equal(pair.acceptor.decrypt_bytes(input, buffer).value(), plaintext));
      input = record;
    } else {
      record[20] ^= std::byte{1};
    }
    EXPECT_FALSE(pair.acceptor.decrypt_bytes(input, buffer).ok());
  }
}

// The acceptor has the reader's secret, as every reader does, but not the private key that the file names.
TEST_F(TlsSessionTest, TheSecretOfAClientDoesNotAuthenticateAnAcceptor) {
  for (const Secret& public_key : {derive_node_key_pair(generate_secret()).public_key, Secret{}}) {
    const auto key_ring = make_key_ring({reader_.role, reader_.secret, public_key});
    const PresharedKey& key = key_ring->get_outgoing_key();
    EXPECT_NE(acceptor_.key_ring->find_incoming_key(key.identity).value_or(key).key, key.key);
    TlsPair pair({.key_ring = key_ring}, acceptor_);
    EXPECT_TRUE(absl::IsPermissionDenied(pair.run_handshake()));
    EXPECT_FALSE(pair.initiator.is_established());
  }
  EXPECT_NE(make_key_ring(reader_)->get_outgoing_key().key, make_key_ring(reader_)->get_outgoing_key().key);
}

}  // namespace
}  // namespace batchstore
