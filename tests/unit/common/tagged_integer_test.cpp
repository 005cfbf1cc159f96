#include <gtest/gtest.h>

#include "common/wire.h"

namespace batchstore {
namespace {

template <typename Left, typename Right>
concept Mixable = std::constructible_from<Left, Right> || std::invocable<std::equal_to<>, Left, Right> ||
    std::invocable<std::less<>, Left, Right>;

TEST(TaggedInteger, KeepsVersionsIndexesAndRoundsApart) {
  EXPECT_TRUE((Mixable<Version, uint64_t>));
  EXPECT_FALSE((Mixable<Version, CommitIndex>));
  EXPECT_FALSE((Mixable<CommitIndex, Round>));
  EXPECT_FALSE((Mixable<Round, Version>));
}

TEST(TaggedInteger, IsEncodedAndPrintedAsItsValue) {
  EXPECT_EQ(wire::encode(Version(7)), wire::encode(uint64_t{7}));
  EXPECT_EQ(fmt::format("{:x}", Round(255)), "ff");
}

}  // namespace
}  // namespace batchstore
