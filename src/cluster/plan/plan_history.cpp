#include "cluster/plan/plan_history.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <array>

#include "cluster/plan/cluster_creation.h"
#include "config/text_file.h"

namespace batchstore {
namespace {

constexpr size_t kMaxFileBytes = size_t{32} << 20U;

absl::StatusOr<std::string> compute_digest(const std::filesystem::path& file) {
  BATCHSTORE_ASSIGN_OR_RETURN(const std::string text, read_text_file(file, kMaxFileBytes));
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace

absl::Status record_plan_files(const std::filesystem::path& directory, const ClusterConfig& config) {
  const absl::StatusOr<std::string> stored = read_text_file(directory / kPlanHistoryName, kMaxFileBytes);
  if (!stored.ok() && !absl::IsNotFound(stored.status())) return stored.status();
  std::string history = stored.value_or("");
  for (const std::filesystem::path& file : {directory / kClusterFileName, config.node_secret_file}) {
    const bool is_secret = file == config.node_secret_file;
    if (is_secret && file.parent_path() != directory / kSecretsDirectoryName) continue;
    BATCHSTORE_ASSIGN_OR_RETURN(const std::string digest, compute_digest(file));
    const std::string suffix = fmt::format("  {}\n", file.lexically_relative(directory).string());
    const size_t offset = history.find(digest + suffix);
    if (offset == std::string::npos) {
      history += digest + suffix;
    } else if (is_secret && history.rfind(suffix) != offset + digest.size()) {
      return make_failed_precondition(
          "{} has returned to a secret that was replaced; restore the current file", file.string());
    }
  }
  return history == stored.value_or("") ? absl::OkStatus()
                                        : write_text_file(directory / kPlanHistoryName, history);
}

}  // namespace batchstore
