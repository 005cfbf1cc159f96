find_package(absl REQUIRED GLOBAL)
find_package(fmt REQUIRED GLOBAL)
find_package(spdlog REQUIRED GLOBAL)
add_module(common absl::status absl::statusor absl::flat_hash_map absl::flat_hash_set absl::node_hash_map
           absl::btree absl::inlined_vector absl::any_invocable absl::strings fmt::fmt spdlog::spdlog xxhash)
