// Looks up batchstore's benchmark rows in Valkey nodes on loopback, and verifies each.
// benchmarks/report.py starts the nodes. The client does the least work possible: one send per
// node and turn of its loop, and since reply sizes are known, readv places the rows straight in the output
// buffer.
#include <fmt/compile.h>
#include <sys/uio.h>

#include <deque>

#include "bench/row_content.h"
#include "reference_harness/harness.h"
#include "valkey_connection.h"

namespace batchstore::reference {
namespace {

constexpr size_t kLoadPipelineRows = 256;

struct PeerOptions {
  ClosedLoopOptions load;
  std::vector<uint16_t> ports;
  uint64_t row_count = 0;
  uint32_t row_bytes = 4096;
  bool uses_pipelined_gets = false;
  bool is_load_only = false;
  bool uses_tls = false;

  size_t find_node(uint64_t id) const { return id % ports.size(); }
};

// All keys of a node share a hash tag, so that one MGET may name them all in cluster mode.
void append_key(std::string& command, uint64_t id) {
  const fmt::format_int digits(id);
  fmt::format_to(std::back_inserter(command), FMT_COMPILE("${}\r\n{{t}}{}\r\n"), digits.size() + 3,
                 std::string_view(digits.data(), digits.size()));
}

void load_node(const PeerOptions& options, size_t node) {
  ValkeyConnection connection(options.ports[node], options.uses_tls);
  std::string row(options.row_bytes, 0);
  for (uint64_t id = node; id < options.row_count;) {
    std::string commands;
    std::string expected_replies;
    for (size_t count = 0; count < kLoadPipelineRows && id < options.row_count; ++count) {
      fill_row(id, kImportedTag, std::as_writable_bytes(std::span(row)));
      append_key(commands += "*3\r\n$3\r\nSET\r\n", id);
      commands += fmt::format("${}\r\n{}\r\n", row.size(), row);
      expected_replies += "+OK\r\n";
      id += options.ports.size();
    }
    connection.send_commands(commands);
    std::string replies(expected_replies.size(), 0);
    for (size_t offset = 0, size = 1; offset < replies.size() && size != 0; offset += size) {
      const iovec destination{&replies[offset], replies.size() - offset};
      size = connection.receive_bytes({&destination, 1});
    }
    if (replies != expected_replies) throw std::runtime_error("SET failed: " + replies.substr(0, 80));
  }
}

class PeerClient {
 public:
  PeerClient(const PeerOptions& options, uint32_t index, uint64_t& completed_rows)
      : options_(options), random_(derive_seed(1, index)), completed_rows_(completed_rows) {
    for (const uint16_t port : options.ports) {
      nodes_.push_back({.connection = {port, options.uses_tls}});
      poller_.watch_socket(nodes_.back().connection.get_socket(), nodes_.size() - 1);
    }
  }

  void run_lookups() {
    std::vector<Lookup> lookups(options_.load.in_flight);
    for (Lookup& lookup : lookups) start_lookup(lookup);
    while (true) {
      for (Node* node : nodes_with_output_) {
        node->connection.send_commands(node->output);
        node->output.clear();
      }
      nodes_with_output_.clear();
      for (const epoll_event& event : poller_.wait_for_input()) receive_replies(nodes_[event.data.u32]);
    }
  }

 private:
  struct Lookup {
    std::vector<uint64_t> ids;
    Buffer rows;
    size_t pending_node_count = 0;
  };

  struct Node {
    ValkeyConnection connection;
    std::string output;
    std::vector<uint32_t> row_indexes;  // Of the lookup that is being started.
    std::vector<iovec> destinations;    // Of the reply bytes still expected.
    // Each lookup in flight, with the value of `received_bytes` at which its reply ends.
    std::deque<std::pair<Lookup*, uint64_t>> replies;
    uint64_t expected_bytes = 0;
    uint64_t received_bytes = 0;

    void expect_bytes(void* destination, size_t size) {
      destinations.push_back({destination, size});
      expected_bytes += size;
    }
  };

  MutableBytes get_row(Lookup& lookup, size_t index) const {
    return MutableBytes(lookup.rows).subspan(index * options_.row_bytes, options_.row_bytes);
  }

  void start_lookup(Lookup& lookup) {
    lookup.ids.resize(options_.load.batch_size);
    lookup.rows.resize(lookup.ids.size() * options_.row_bytes);
    used_nodes_.clear();
    for (uint32_t index = 0; index < lookup.ids.size(); ++index) {
      lookup.ids[index] = random_.draw_below(options_.row_count);
      Node& node = nodes_[options_.find_node(lookup.ids[index])];
      if (node.row_indexes.empty()) used_nodes_.push_back(&node);
      node.row_indexes.push_back(index);
    }
    lookup.pending_node_count = used_nodes_.size();
    for (Node* node : used_nodes_) queue_request(*node, lookup);
  }

  // The framing of replies is discarded: any reply but the expected one misaligns the rows, which then fail
  // verification.
  void queue_request(Node& node, Lookup& lookup) {
    if (node.output.empty()) nodes_with_output_.push_back(&node);
    size_t framing_bytes = 0;
    if (!options_.uses_pipelined_gets) {
      const size_t key_count = node.row_indexes.size();
      fmt::format_to(std::back_inserter(node.output), FMT_COMPILE("*{}\r\n$4\r\nMGET\r\n"), key_count + 1);
      framing_bytes = fmt::formatted_size(FMT_COMPILE("*{}\r\n"), key_count);
    }
    for (const uint32_t index : node.row_indexes) {
      if (options_.uses_pipelined_gets) node.output += "*2\r\n$3\r\nGET\r\n";
      append_key(node.output, lookup.ids[index]);
      node.expect_bytes(framing_.data(), framing_bytes + row_header_bytes_);
      node.expect_bytes(get_row(lookup, index).data(), options_.row_bytes);
      framing_bytes = 2;
    }
    node.expect_bytes(framing_.data(), framing_bytes);
    node.replies.emplace_back(&lookup, node.expected_bytes);
    node.row_indexes.clear();
  }

  void receive_replies(Node& node) {
    size_t size = node.connection.receive_bytes(node.destinations);
    if (size == 0) throw std::runtime_error("a node closed its connection, or sent an unexpected reply");
    node.received_bytes += size;
    auto destination = node.destinations.begin();
    for (; size != 0 && size >= destination->iov_len; ++destination) size -= destination->iov_len;
    if (size != 0)
      *destination = {static_cast<char*>(destination->iov_base) + size, destination->iov_len - size};
    node.destinations.erase(node.destinations.begin(), destination);
    while (!node.replies.empty() && node.replies.front().second <= node.received_bytes) {
      Lookup& lookup = *node.replies.front().first;
      node.replies.pop_front();
      if (--lookup.pending_node_count == 0) finish_lookup(lookup);
    }
  }

  void finish_lookup(Lookup& lookup) {
    for (size_t index = 0; index < lookup.ids.size(); ++index) {
      if (decode_row_tag(lookup.ids[index], get_row(lookup, index)) != kImportedTag) {
        throw std::runtime_error(fmt::format("row {} is wrong", lookup.ids[index]));
      }
      invalidate_row(get_row(lookup, index));
    }
    add_atomically(completed_rows_, lookup.ids.size());
    start_lookup(lookup);
  }

  const PeerOptions& options_;
  const size_t row_header_bytes_ = fmt::formatted_size("${}\r\n", options_.row_bytes);
  RandomSource random_;
  uint64_t& completed_rows_;
  Poller poller_;
  std::vector<Node> nodes_;
  std::vector<Node*> used_nodes_;
  std::vector<Node*> nodes_with_output_;
  std::array<char, 32> framing_{};
};

int run_peer(int argc, char** argv) {
  CLI::App app("Measures verified lookups of uniformly random rows in Valkey nodes.");
  PeerOptions options;
  add_closed_loop_options(app, options.load);
  app.add_option("--ports", options.ports, "The nodes' loopback ports")->required()->delimiter(',');
  app.add_option("--rows", options.row_count, "Rows in the table")->required()->check(CLI::PositiveNumber);
  app.add_option("--row-bytes", options.row_bytes, "A multiple of 8")->check(CLI::Range(16, 65536));
  app.add_flag("--pipelined-gets", options.uses_pipelined_gets,
               "Send one GET per row, not one MGET per node");
  app.add_flag("--tls", options.uses_tls, "The ports speak TLS");
  app.add_flag("--load-only", options.is_load_only, "Write the rows and exit");
  return run_main(app, argc, argv, [&] {
    for (size_t node = 0; options.is_load_only && node < options.ports.size(); ++node)
      load_node(options, node);
    if (options.is_load_only) return;
    measure_load(options.load, {}, [&](uint32_t index, uint64_t& completed_rows) {
      PeerClient(options, index, completed_rows).run_lookups();
    });
  });
}

}  // namespace
}  // namespace batchstore::reference

int main(int argc, char** argv) { return batchstore::reference::run_peer(argc, argv); }
