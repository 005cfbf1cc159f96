#include "unit/etcd/etcd_cluster.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

namespace batchstore {
namespace {

// The child dies with the test, even if the test crashes.
pid_t start_process(std::vector<std::string> arguments, const std::filesystem::path& log_path) {
  std::vector<char*> pointers;
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  const FileDescriptor log(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  const pid_t pid = fork();
  BATCHSTORE_CHECK(pid >= 0);
  if (pid > 0) return pid;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(log.get(), STDOUT_FILENO);
  dup2(log.get(), STDERR_FILENO);
  execvp(pointers[0], pointers.data());
  _exit(127);
}

void create_certificate(const ScratchDirectory& directory, const std::string& name,
                        std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {"openssl", "req", "-x509", "-nodes", "-newkey", "ec", "-pkeyopt",
                                       "ec_paramgen_curve:prime256v1", "-subj", "/CN=" + name, "-keyout",
                                       directory / (name + ".key"), "-out", directory / (name + ".crt")});
  int status = -1;
  waitpid(start_process(arguments, directory / "openssl.log"), &status, 0);
  BATCHSTORE_CHECK(status == 0);
}

}  // namespace

EtcdConfig create_certificates(const ScratchDirectory& directory) {
  create_certificate(directory, "authority", {});
  create_certificate(directory, "member",
                     {"-CA", directory / "authority.crt", "-CAkey", directory / "authority.key", "-addext",
                      "subjectAltName=IP:127.0.0.1", "-addext", "extendedKeyUsage=serverAuth,clientAuth"});
  return {.ca_file = directory / "authority.crt",
          .certificate_file = directory / "member.crt",
          .key_file = directory / "member.key"};
}

EtcdCluster::EtcdCluster(size_t member_count, bool has_tls) : members_(member_count) {
  if (has_tls) config_ = create_certificates(directory_);
  std::vector<std::string> peers;
  for (size_t i = 0; i < member_count; ++i) {
    config_.endpoints.push_back((has_tls ? "https://" : "http://") + members_[i].client_port.get_address());
    peers.push_back(absl::StrCat("member", i, "=http://", members_[i].peer_port.get_address()));
  }
  for (size_t i = 0; i < member_count; ++i) {
    const std::string name = absl::StrCat("member", i);
    const std::string peer_url = "http://" + members_[i].peer_port.get_address();
    std::vector<std::string> arguments = {"etcd",
                                          "--name=" + name,
                                          "--data-dir=" + (directory_ / name).string(),
                                          "--listen-client-urls=" + config_.endpoints[i],
                                          "--advertise-client-urls=" + config_.endpoints[i],
                                          "--listen-peer-urls=" + peer_url,
                                          "--initial-advertise-peer-urls=" + peer_url,
                                          "--initial-cluster=" + absl::StrJoin(peers, ",")};
    if (has_tls) {
      arguments.insert(arguments.end(),
                       {"--client-cert-auth", "--trusted-ca-file", config_.ca_file, "--cert-file",
                        config_.certificate_file, "--key-file", config_.key_file});
    }
    members_[i].pid = start_process(arguments, directory_ / (name + ".log"));
  }
}

EtcdCluster::~EtcdCluster() {
  for (const Member& member : members_) {
    kill(member.pid, SIGKILL);
    waitpid(member.pid, nullptr, 0);
  }
}

void EtcdCluster::signal_member(size_t index, int signal_number) const {
  BATCHSTORE_CHECK(kill(members_[index].pid, signal_number) == 0);
  siginfo_t information{};
  waitid(P_PID, static_cast<id_t>(members_[index].pid), &information, WEXITED | WSTOPPED | WNOWAIT);
}

}  // namespace batchstore
