#include <fstream>

#include "unit/io/network_fixture.h"

namespace batchstore {
namespace {

using absl::StatusCode;
using testing::IsEmpty;

class AuthenticationTest : public NetworkTest {
 protected:
  absl::Status get_refusal(NetworkIdentity identity, const TcpOptions& options = {}) {
    client_ = create_client(std::move(identity), options);
    const ConnectionId connection = connect_client();
    send_text(*client_, connection, "request");
    absl::Status cause = wait_for_disconnect(client_handler_, connection);
    run_for(std::chrono::milliseconds(5));
    EXPECT_THAT(node_handler_.frames, IsEmpty());
    EXPECT_THAT(node_handler_.disconnects, IsEmpty());
    return cause;
  }
};
INSTANTIATE_TEST_SUITE_P(IoThreads, AuthenticationTest,
                         testing::Values(NetworkParameters{0, Encryption::kExceptLoopback},
                                         NetworkParameters{1, Encryption::kAlways}));

TEST_P(AuthenticationTest, ReportsTheProvenRole) {
  start_node();
  std::vector<Credential> credentials{{Role::kNode, node_secret_},
                                      {Role::kAdministrator, client_identity_.credentials[0].secret}};
  for (const Role role : kClientRoles) credentials.push_back(derive_client_credential(node_secret_, role));
  for (const Credential& credential : credentials) {
    client_ = create_client(make_identity(credential));
    client_handler_.frames.clear();
    send_text(*node_, introduce_connection(connect_client()), "reply");
    EXPECT_EQ(node_handler_.frames.back().peer_role, credential.role);
    ASSERT_TRUE(run_until([&] { return !client_handler_.frames.empty(); }));
    EXPECT_EQ(client_handler_.frames[0].peer_role, Role::kNode);
  }
}

TEST_P(AuthenticationTest, WrongSecretIsDeniedAndInvisibleToTheNode) {
  start_node();
  for (const NetworkIdentity& identity :
       {make_identity({Role::kNode, generate_secret()}),
        make_identity(derive_client_credential(generate_secret(), Role::kReader)),
        NetworkIdentity{"another cluster", client_identity_.credentials}}) {
    EXPECT_THAT(get_refusal(identity), is_error(StatusCode::kPermissionDenied, "authentication failed"));
  }
}

TEST_P(AuthenticationTest, TheSecretDecidesTheRoleWhateverItsFileClaims) {
  start_node();
  Credential credential = derive_client_credential(node_secret_, Role::kReader);
  credential.role = Role::kNode;
  client_ = create_client(make_identity(credential));
  introduce_connection(connect_client());
  EXPECT_EQ(node_handler_.frames[0].peer_role, Role::kReader);
}

TEST_P(AuthenticationTest, IncompatibleReleaseIsRefusedBeforeItsFirstFrame) {
  start_node({.wire_versions = {4, 5}});
  EXPECT_THAT(get_refusal(client_identity_, {.wire_versions = {6, 7}}),
              is_error(StatusCode::kFailedPrecondition, "versions 4 to 5, and the newest of its peer is 7"));
}

TEST_P(AuthenticationTest, RotationClosesOnlyTheConnectionsThatKeepTheOldSecret) {
  const ScratchDirectory directory;
  const auto write_secrets = [](const NetworkIdentity& identity, const std::vector<Credential>& credentials) {
    std::ofstream(identity.secret_file) << format_credentials(credentials);
  };
  const auto outdated_client = create_client(client_identity_);
  node_identity_.secret_file = directory / "node";
  client_identity_.secret_file = directory / "client";
  start_node();
  client_ = create_client(client_identity_);
  const ConnectionId connection = connect_client();
  introduce_connection(connection);
  RecordingHandler outdated_handler;
  const ConnectionId outdated = outdated_client->connect(port_.get_address(), outdated_handler);

  const Credential added{Role::kNode, generate_secret()};
  write_secrets(node_identity_, {added});
  write_secrets(client_identity_, {derive_client_credential(added.secret, Role::kAdministrator)});
  EXPECT_THAT(wait_for_disconnect(outdated_handler, outdated),
              is_error(StatusCode::kPermissionDenied, "was retired"));
  EXPECT_TRUE(absl::IsPermissionDenied(wait_for_disconnect(
      outdated_handler, outdated_client->connect(port_.get_address(), outdated_handler))));
  introduce_connection(connection);
  introduce_connection(connect_client());
  EXPECT_EQ(client_->get_queued_bytes(connection), 0);
}

}  // namespace
}  // namespace batchstore
