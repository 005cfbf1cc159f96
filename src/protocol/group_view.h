// A group's membership in one epoch, as stored in etcd.
#pragma once

#include <algorithm>
#include <string_view>
#include <vector>

#include "common/bit_set.h"
#include "common/wire.h"
#include "protocol/lineage.h"
#include "protocol/log_stamp.h"
#include "protocol/snapshot_cuts.h"

namespace batchstore {

enum class MemberState : uint8_t {
  kInSync,       // Has every stable commit. Receives PREPAREs and serves reads.
  kCatchingUp,   // Receives PREPAREs while it rebuilds what it missed.
  kUnreachable,  // In sync, but neither answering nor evictable. Rows that it holds accept no writes.
  kOut,          // Evicted.
};

constexpr std::string_view get_state_name(MemberState state) {
  switch (state) {
    case MemberState::kInSync:
      return "in sync";
    case MemberState::kCatchingUp:
      return "catching up";
    case MemberState::kUnreachable:
      return "unreachable";
    case MemberState::kOut:
      return "out";
  }
  return "invalid";
}

struct Member {
  ServerId server = 0;
  MemberState state = MemberState::kInSync;
  Epoch joined_epoch = 0;          // The member has missed no PREPARE since this epoch began.
  Epoch reachable_epoch = 0;       // It has been neither unreachable nor out since this epoch began.
  CommitIndex required_index = 0;  // Its disk has had the bytes of all its commits up to here.
  bool is_lagging = false;         // It is the primary only of rows that have no other holder in sync.
  LogStamp required_stamp = 0;     // The log of this server has durably reached it while in sync.
  // Unless the epoch is 0, the position was taken from that server then, and has not been in sync since.
  Epoch replacement_epoch = 0;
  ServerId replaced_server = 0;
  std::string unknown_fields;
  bool operator==(const Member&) const = default;

  bool is_active() const { return state == MemberState::kInSync || state == MemberState::kCatchingUp; }
  // True for a group's first members, until a view records that their disks are in use.
  bool accepts_empty_disk() const {
    return state == MemberState::kInSync && joined_epoch == 0 && required_index == 0;
  }
};
BATCHSTORE_DECLARE_PROTOBUF(Member);

inline bool is_active_since(const Member& member, CommitIndex index) {
  return member.is_active() && get_stamp_epoch(index) >= member.reachable_epoch;
}

// Returns the commit index that `member` has certainly made durable, given a stable index of the group.
// A disk that reports less is empty or an old copy.
inline CommitIndex get_required_index(const Member& member, CommitIndex stable_index) {
  return std::max(member.required_index,
                  is_active_since(member, stable_index) ? stable_index : CommitIndex{});
}

// Returns whether a store with `complete_index` and `log_stamp` has data, but lacks some that `member` has
// made durable. An unfinished catch-up does not count, since the earlier store may have the last copy of a
// row.
inline bool is_old_store(const Member& member, CommitIndex complete_index, LogStamp log_stamp) {
  const bool lacks_commits = member.state != MemberState::kCatchingUp &&
                             complete_index < member.required_index &&
                             get_stamp_epoch(member.required_index) >= member.joined_epoch;
  return complete_index != 0 && (lacks_commits || log_stamp < member.required_stamp);
}

struct GroupView {
  Epoch epoch = 0;
  Epoch term = 0;
  Epoch roster_epoch = 0;         // The last epoch that gave a position to another server.
  uint64_t leader_id = 0;         // Random for each campaign.
  std::vector<Member> members;    // By position.
  std::vector<ServerId> drained;  // Servers that an operator has taken out of service.
  uint32_t skip_limit = 0;        // w: the holders of a row that may lack one of its commits.
  uint32_t witness_count = 0;     // A majority of this many first witnesses can confirm the term.
  PositionSet server_witnesses;   // Only from an earlier release. See find_server_witnesses.
  uint32_t address_revision = 0;  // Of the leader's cluster file. No coordinator with a lower one may lead.
  uint32_t move_revision = 0;     // The later address revisions have changed only the read budget.
  uint64_t address_hash = 0;      // Of the leader's nodes. If it is 0, the adjacent fields are unset.
  uint32_t read_budget = 0;
  uint32_t opened_revision = 0;  // The address revision of the last term that deposed its predecessor.
  std::vector<SnapshotCut> snapshot_cuts;
  std::vector<RestoreCut> restore_cuts;  // Per table at most one that is final, and then one that is not.
  std::vector<Branch> branches;
  uint64_t history_id = 0;  // Increases when `cluster adopt-copy` takes the cluster back in time.
  std::string unknown_fields;

  Lineage get_lineage() const { return {epoch, branches}; }
  const SnapshotCut* find_snapshot_cut(TableId snapshot) const {
    const auto cut = std::ranges::find(snapshot_cuts, snapshot, &SnapshotCut::snapshot);
    return cut == snapshot_cuts.end() ? nullptr : &*cut;
  }
  bool has_pending_restore(TableId table) const {
    return std::ranges::any_of(restore_cuts,
                               [&](const RestoreCut& cut) { return cut.table == table && !cut.is_final; });
  }
  // Returns the epoch before which every committed version of `table` is stable or rolled back.
  Epoch get_final_epoch(TableId table) const {
    Epoch final_epoch = 0;
    for (const SnapshotCut& cut : snapshot_cuts) {
      if (cut.table == table && cut.is_final) final_epoch = std::max(final_epoch, cut.epoch);
    }
    for (const RestoreCut& cut : restore_cuts) {
      if (cut.table == table && cut.is_final) final_epoch = std::max(final_epoch, cut.end_epoch);
    }
    return final_epoch;
  }

  PositionSet get_positions(MemberState state) const {
    PositionSet positions;
    for (size_t position = 0; position < members.size(); ++position) {
      if (members[position].state == state) positions.insert(position);
    }
    return positions;
  }
  PositionSet get_active_positions() const {
    return get_positions(MemberState::kInSync) | get_positions(MemberState::kCatchingUp);
  }
  // Returns the positions that have every stable commit.
  PositionSet get_up_to_date_positions() const {
    return get_positions(MemberState::kInSync) | get_positions(MemberState::kUnreachable);
  }
  PositionSet get_lagging_positions() const {
    PositionSet positions;
    for (size_t position = 0; position < members.size(); ++position) {
      if (members[position].is_lagging) positions.insert(position);
    }
    return positions;
  }
};
BATCHSTORE_DECLARE_PROTOBUF(GroupView);

}  // namespace batchstore
