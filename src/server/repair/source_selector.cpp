#include "server/repair/source_selector.h"

namespace batchstore {
namespace {

// One each can be at the source's disk, on the link, at this server's disk, and on its way to the source.
constexpr size_t kMaxTransfersPerSource = 4;
// A transfer is installed in one turn of the event loop.
constexpr size_t kMaxTransferSymbols = 4096;

}  // namespace

// A set that is over half as large again as the smallest would waste tokens.
std::vector<PositionSet> SourceSelector::list_small_sets(Pattern pattern) const {
  const Layout& layout = *context_.environment.layout;
  const SymbolRequest request{pattern, context_.state.get_position()};
  const Duration now = context_.get_time();
  PositionSet down;
  for (Position position = 0; position < sources_.size(); ++position) {
    if (position == request.position || !context_.session.get_readable().contains(position) ||
        now < sources_[position].retry_time)
      down.insert(position);
  }
  std::vector<std::span<const Position>> listed_sets;
  layout.list_recovery_sets(request, listed_sets);
  std::vector<PositionSet> sets;
  for (const std::span<const Position> listed : listed_sets) {
    if (!sets.empty() && 2 * listed.size() > 3 * sets.front().size()) break;
    PositionSet set;
    for (const Position position : listed) set.insert(position);
    if (!set.intersects(down)) sets.push_back(set);
  }
  if (!sets.empty()) return sets;
  if (const std::optional<PositionSet> set = layout.find_recovery_set(request, down)) sets.push_back(*set);
  return sets;
}

std::optional<PositionSet> SourceSelector::select_sources(Pattern pattern) const {
  std::optional<PositionSet> selected;
  size_t selected_load = kMaxTransfersPerSource;
  for (const PositionSet& set : list_small_sets(pattern)) {
    size_t load = 0;
    for (const Position position : set) load = std::max(load, sources_[position].transfer_count);
    if (load >= selected_load) continue;
    selected = set;
    selected_load = load;
  }
  return selected;
}

size_t SourceSelector::get_symbol_limit(const PositionSet& sources) const {
  size_t limit = kMaxTransferSymbols;
  for (const Position position : sources) limit = std::min(limit, sources_[position].symbol_limit);
  return limit;
}

size_t SourceSelector::count_disjoint_sets(Pattern pattern) const {
  PositionSet used;
  size_t count = 0;
  for (const PositionSet& set : list_small_sets(pattern)) {
    if (set.intersects(used)) continue;
    used |= set;
    ++count;
  }
  return count;
}

void SourceSelector::acquire_sources(const PositionSet& sources) {
  for (const Position position : sources) ++sources_[position].transfer_count;
}

void SourceSelector::release_sources(const PositionSet& sources) {
  for (const Position position : sources) --sources_[position].transfer_count;
}

// A longer queue on this server's link would make it lag. The queue for tokens must span several heartbeats,
// which bring them, but a long one would let the sources of a set fold different commits.
void SourceSelector::record_reply(Position position, size_t symbol_count, Duration latency,
                                  Duration token_delay) {
  Source& source = sources_[position];
  source.min_latency = std::min(source.min_latency, latency);
  const bool was_queued = latency - source.min_latency > context_.get_timing().lag_timeout / 2 ||
                          token_delay > context_.get_timing().get_blocking_timeout();
  source.symbol_limit = was_queued ? std::clamp<size_t>(symbol_count * 3 / 4, 1, source.symbol_limit)
                                   : std::max(source.symbol_limit, symbol_count * 3 / 2 + 1);
}

void SourceSelector::record_refusal(Position position) {
  sources_[position].retry_time = context_.get_time() + context_.get_timing().heartbeat_interval;
}

void SourceSelector::record_timeout(Position position) {
  sources_[position].symbol_limit = 1;
  sources_[position].retry_time = context_.get_time() + context_.get_timing().get_settle_timeout();
}

}  // namespace batchstore
