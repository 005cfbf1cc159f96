// The computer proofs of the components' parameters, run on the production solvers.
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "code/code_spec.h"
#include "code/simplex_solvers.h"
#include "unit/code/projective_orbits.h"

namespace batchstore {
namespace {

// Returns whether `owners` gives each request a set whose columns sum to the requested column.
bool decodes_requests(std::span<const SlotSet> columns, std::span<const Position> requests,
                      std::span<const Owner> owners) {
  std::array<SlotSet, 64> sums{};
  for (size_t position = 0; position < owners.size(); ++position) {
    if (owners[position] != kNoOwner) sums.at(owners[position]) ^= columns[position];
  }
  for (size_t index = 0; index < requests.size(); ++index) {
    if (sums[index] != columns[requests[index]]) return false;
  }
  return true;
}

class MultisetVerifier {
 public:
  explicit MultisetVerifier(std::string_view name)
      : code_(parse_code(name).value()), columns_(code_->list_columns()), owners_(columns_.size()) {
    // A simplex code tries heuristics first, so its solver of last resort is verified separately.
    if (name.starts_with("simplex")) packer_ = make_simplex_packer(columns_.size());
  }

  // Returns how many of the ways to extend `requests` to t requests, from `choices`, are served correctly.
  uint64_t count_served(PositionList& requests, std::span<const Position> choices) {
    if (requests.size() == code_->get_shape().batch_size) {
      if (packer_ &&
          !(packer_->assign_owners(requests, owners_) && decodes_requests(columns_, requests, owners_))) {
        return 0;
      }
      code_->assign_owners(requests, owners_);
      return decodes_requests(columns_, requests, owners_) ? 1 : 0;
    }
    uint64_t count = 0;
    for (; !choices.empty(); choices = choices.subspan(1)) {
      requests.push_back(choices.front());
      count += count_served(requests, choices);
      requests.pop_back();
    }
    return count;
  }

 private:
  std::unique_ptr<BatchCode> code_;
  std::vector<SlotSet> columns_;
  std::vector<Owner> owners_;
  std::optional<SetPacker> packer_;
};

uint64_t compute_binomial(uint64_t total, uint64_t chosen) {
  uint64_t result = 1;
  for (uint64_t index = 1; index <= chosen; ++index) result = result * (total - chosen + index) / index;
  return result;
}

class ExhaustiveTest : public testing::TestWithParam<std::string> {};

TEST_P(ExhaustiveTest, ServesEveryMultiset) {
  const CodeShape shape = parse_code(GetParam()).value()->get_shape();
  PositionList positions(shape.length);
  std::iota(positions.begin(), positions.end(), 0);
  PositionList requests;
  EXPECT_EQ(MultisetVerifier(GetParam()).count_served(requests, positions),
            compute_binomial(shape.length + shape.batch_size - 1, shape.batch_size));
}

TEST_P(ExhaustiveTest, HasStatedDistance) {
  const auto code = parse_code(GetParam()).value();
  const std::vector<SlotSet> columns = code->list_columns();
  int64_t distance = code->get_shape().length;
  for (uint64_t message = 1; message >> code->get_shape().dimension == 0; ++message) {
    distance = std::min(distance, std::ranges::count_if(columns, [&](const SlotSet& column) {
                          return std::popcount(column.words[0] & message) % 2 == 1;
                        }));
  }
  EXPECT_EQ(distance, code->get_shape().distance);
}

std::vector<std::string> list_small_components() {
  std::vector<std::string> names = {"simplex3", "simplex7", "simplex15", "parity3", "parity8"};
  std::ranges::copy_if(list_component_names(), std::back_inserter(names),
                       [](const std::string& name) { return name.starts_with("qc"); });
  return names;
}

INSTANTIATE_TEST_SUITE_P(Components, ExhaustiveTest, testing::ValuesIn(list_small_components()),
                         [](const auto& info) { return info.param; });

// GL(5, 2) maps solutions to solutions and the packer's search is complete, so one support per orbit covers
// all C(46, 16) multisets of 16 positions. The orbit sizes must add up to that number.
TEST(SimplexTest, Simplex31ServesEveryMultisetUpToSymmetry) {
  MultisetVerifier verifier("simplex31");
  uint64_t covered_count = 0;
  for (const PointOrbit& orbit : list_point_orbits(5, 16)) {
    PositionList requests = orbit.representative;
    covered_count += orbit.size * verifier.count_served(requests, orbit.representative);
  }
  EXPECT_EQ(covered_count, compute_binomial(31 + 16 - 1, 16));
}

TEST(SimplexTest, HallSolverServesHalfTheLengthOutsideHyperplane) {
  std::mt19937 random(1);
  for (const char* name : {"simplex7", "simplex63", "simplex127"}) {
    const std::vector<SlotSet> columns = parse_code(name).value()->list_columns();
    std::vector<Owner> owners(columns.size());
    PositionList requests((columns.size() + 1) / 2);
    for (int trial = 0; trial < 3000; ++trial) {
      const size_t distinct_count = 1 + random() % requests.size();
      for (Position& position : requests) position = random() % distinct_count * 2;  // An odd bit mask.
      assign_hall_owners(requests, owners);
      ASSERT_TRUE(decodes_requests(columns, requests, owners)) << name << " trial " << trial;
    }
  }
}

// Every hyperplane holds at least a third of the requests for a line, and nearly half of those for a
// subspace.
TEST(SimplexTest, HallSolverServesRequestsSpreadOverSubspaces) {
  for (const char* name : {"simplex63", "simplex127"}) {
    const auto code = parse_code(name).value();
    const std::vector<SlotSet> columns = code->list_columns();
    std::vector<Owner> owners(columns.size());
    PositionList requests(code->get_shape().batch_size);
    for (size_t period = 1; period <= columns.size(); ++period) {
      for (size_t index = 0; index < requests.size(); ++index) requests[index] = index % period;
      code->assign_owners(requests, owners);
      ASSERT_TRUE(decodes_requests(columns, requests, owners)) << name << " period " << period;
    }
  }
}

TEST(SimplexTest, WalkServesThreeDependentPositionsAndHonorsStepLimit) {
  const std::vector<SlotSet> columns = make_simplex_code(5)->list_columns();
  std::vector<Owner> owners(columns.size());
  const PositionList requests = {0, 0, 0, 0, 1, 1, 1, 1, 1, 1, 2, 2, 2, 2, 2, 2};
  EXPECT_FALSE(assign_owners_by_walk(requests, owners, 14));
  ASSERT_TRUE(assign_owners_by_walk(requests, owners, 20000));
  EXPECT_TRUE(decodes_requests(columns, requests, owners));
}

TEST(SetPackerTest, RefusesBatchWithoutDisjointSets) {
  const SetPacker packer(list_minimal_sets(make_parity_code(4)->list_columns(), 3));
  std::vector<Owner> owners(4);
  EXPECT_TRUE(packer.assign_owners(PositionList{0, 0}, owners));
  EXPECT_FALSE(packer.assign_owners(PositionList{0, 0, 1}, owners));
}

TEST(LiftedCodeTest, EveryPositionHasAsManyDisjointSetsAsTheDistance) {
  const auto code = make_lifted_code();
  for (Position position = 0; position < code->get_shape().length; ++position) {
    const std::vector<PositionList> sets = code->list_recovery_sets(position);
    ASSERT_EQ(sets.size(), code->get_shape().distance);
    PositionSet used;
    for (const PositionList& set : sets) {
      ASSERT_LE(set.size(), 7);
      for (const Position member : set) {
        ASSERT_FALSE(used.contains(member));
        used.insert(member);
      }
    }
  }
}

// solve_batch's greedy pass nearly always succeeds for these codes, so call the proven solver directly.
TEST(ProvenSolverTest, ServesSkewedBatches) {
  std::mt19937 random(1);
  for (const char* spec :
       {"lifted8", "simplex15,simplex15", "parity3,parity5,simplex31", "simplex63,simplex7"}) {
    const auto code = parse_code(spec).value();
    const std::vector<SlotSet> columns = code->list_columns();
    std::vector<Owner> owners(columns.size());
    PositionList requests(std::min(64U, code->get_shape().batch_size));
    for (int trial = 0; trial < 3000; ++trial) {
      const size_t period = 1 + random() % requests.size();
      for (size_t index = 0; index < requests.size(); ++index) {
        requests[index] = index < period ? random() % columns.size() : requests[index % period];
      }
      code->assign_owners(requests, owners);
      ASSERT_TRUE(decodes_requests(columns, requests, owners)) << spec << " trial " << trial;
    }
  }
}

}  // namespace
}  // namespace batchstore
