#include "io/session_handshake.h"

#include <gtest/gtest.h>

#include "support/tls_pair.h"

namespace batchstore {
namespace {

class SessionHandshakeTest : public testing::Test {
 protected:
  static constexpr SessionTerms kTerms{.packet_bytes = 1452};

  static SessionHello create_hello(const KeyRing& key_ring, Bytes ticket = {},
                                   const SessionTerms& terms = kTerms) {
    return {7, key_ring.get_outgoing_key(), ticket, terms, 0};
  }

  std::optional<SessionWelcome> answer(Bytes hello) const { return answer_hello(hello, *node_, kTerms); }

  Buffer obtain_ticket(const KeyRing& key_ring) const {
    return node_->create_ticket(node_->find_incoming_key(key_ring.get_outgoing_key().identity).value());
  }

  const Secret node_secret_ = generate_secret();
  const std::shared_ptr<const KeyRing> node_ = make_key_ring({Role::kNode, node_secret_});
  const Credential reader_credential_ = derive_client_credential(node_secret_, Role::kReader);
  const std::shared_ptr<const KeyRing> reader_ = make_key_ring(reader_credential_);
};

TEST_F(SessionHandshakeTest, AgreesOnKeysPerDirectionWithAndWithoutATicket) {
  const auto other_node = make_key_ring({Role::kNode, node_secret_});
  for (const Buffer& ticket : {Buffer(), obtain_ticket(*reader_)}) {
    const SessionHello hello = create_hello(*reader_, ticket);
    const SessionWelcome welcome = answer_hello(hello.get_packet(), *other_node, kTerms).value();
    const SessionKeys keys = hello.open_welcome(welcome.packet).value();
    EXPECT_EQ(welcome.keys.initiator_role, Role::kReader);
    EXPECT_EQ(keys.outgoing.secret, welcome.keys.incoming.secret);
    EXPECT_EQ(keys.incoming.channel_id, welcome.keys.outgoing.channel_id);
    EXPECT_NE(keys.outgoing.secret, keys.incoming.secret);
    EXPECT_LE(welcome.packet.size(), hello.get_packet().size());
  }
}

TEST_F(SessionHandshakeTest, RepeatedHelloYieldsOtherKeysAndEarlierWelcomeIsRefused) {
  const SessionHello hello = create_hello(*reader_);
  const SessionWelcome first = answer(hello.get_packet()).value();
  const SessionWelcome second = answer(hello.get_packet()).value();
  EXPECT_NE(first.keys.incoming.secret, second.keys.incoming.secret);
  EXPECT_NE(first.keys.outgoing.secret, second.keys.outgoing.secret);
  EXPECT_NE(first.keys.incoming.channel_id, second.keys.incoming.channel_id);
  EXPECT_FALSE(create_hello(*reader_).open_welcome(first.packet));
}

TEST_F(SessionHandshakeTest, EveryChangedByteBeforeThePaddingIsDetected) {
  const SessionHello hello = create_hello(*reader_, obtain_ticket(*reader_));
  const auto check_changes = [](Bytes packet, const auto& is_accepted) {
    size_t size = packet.size();
    while (packet[size - 1] == std::byte{0}) --size;
    for (size_t index = 0; index < size; ++index) {
      Buffer changed(packet.begin(), packet.end());
      changed[index] ^= std::byte{1};
      EXPECT_FALSE(is_accepted(changed) || is_accepted(packet.first(index))) << index;
    }
  };
  check_changes(hello.get_packet(), [&](Bytes packet) { return answer(packet).has_value(); });
  check_changes(answer(hello.get_packet()).value().packet,
                [&](Bytes packet) { return hello.open_welcome(packet).has_value(); });
}

TEST_F(SessionHandshakeTest, TicketServesNeitherAnotherClientNorAnotherRole) {
  const Buffer ticket = obtain_ticket(*reader_);
  EXPECT_FALSE(answer(create_hello(*make_key_ring(reader_credential_), ticket).get_packet()));
  for (const auto& stronger : {node_, make_key_ring(derive_client_credential(node_secret_, Role::kWriter))}) {
    PresharedKey key = reader_->get_outgoing_key();
    key.identity = stronger->get_outgoing_key().identity;
    EXPECT_FALSE(answer(SessionHello(7, key, ticket, kTerms, 0).get_packet()));
  }
}

TEST_F(SessionHandshakeTest, RefusesRetiredSecretsAndKeysThatOtherClientsKnow) {
  const SessionHello hello = create_hello(*reader_, obtain_ticket(*reader_));
  EXPECT_FALSE(answer_hello(hello.get_packet(), *make_key_ring({Role::kNode, generate_secret()}), kTerms));
  EXPECT_FALSE(answer(create_hello(*make_key_ring({Role::kReader, reader_credential_.secret})).get_packet()));
}

TEST_F(SessionHandshakeTest, AgreesOnWhatBothEndsOffer) {
  const SessionHello hello = create_hello(*reader_, {}, {{4, 6}, 9000, /*allows_cleartext=*/true});
  for (const bool allows_cleartext : {false, true}) {
    const SessionWelcome welcome =
        answer_hello(hello.get_packet(), *node_, {{5, 9}, 1452, allows_cleartext}).value();
    const SessionTerms terms = hello.open_welcome(welcome.packet).value().terms;
    EXPECT_EQ(terms.wire_versions.newest, 6);
    EXPECT_EQ(terms.packet_bytes, 1452);
    EXPECT_EQ(terms.allows_cleartext, allows_cleartext);
  }
  EXPECT_FALSE(answer_hello(hello.get_packet(), *node_, {{7, 9}, 1452}));
}

}  // namespace
}  // namespace batchstore
