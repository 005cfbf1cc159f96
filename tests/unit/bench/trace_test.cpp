#include "bench/trace.h"

#include <gmock/gmock.h>

namespace batchstore {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

TEST(Trace, ReadsTheFormsThatEditorsAndScriptsSave) {
  for (const char* text : {
           "1000 7 R 1,2,2\n1500 0 W 3\n",
           "\xEF\xBB\xBF# header\r\n\r\n1000 7 R 1,2,2\r\n1500 0 W 3",
           "# header\r1000 7 R 1,2,2\r1500 0 W 3\r",
           "  1000\t7\tr\t1, 2, 2,  # comment\n\n \n1500   0   w   3  \n",
           "1e3 7 R 1,2,2\n1500.0 0 W 3\n",
           "1799348000001000 7 R 1,2,2\n1799348000001500 0 W 3\n",
       }) {
    SCOPED_TRACE(text);
    const absl::StatusOr<Trace> trace = parse_trace(text, 4);
    ASSERT_TRUE(trace.ok()) << trace.status();
    ASSERT_EQ(trace->workers.size(), 2);
    EXPECT_THAT(trace->workers[0].reads.at(0).ids, ElementsAre(1, 2, 2));
    EXPECT_EQ(trace->workers[0].reads.at(0).time, 0us);
    EXPECT_THAT(trace->workers[1].writes.at(0).ids, ElementsAre(3));
    EXPECT_EQ(trace->workers[1].writes.at(0).time, 500us);
  }
}

TEST(Trace, ErrorsNameTheLineAndTheCause) {
  for (const auto& [line, cause] :
       std::vector<std::pair<std::string, std::string>>{{"5 0 R 1", "time_us 5 is before the previous 10"},
                                                        {"nan 0 R 1", "time_us \"nan\""},
                                                        {"1e18 0 R 1", "time_us 1e+18 is over 24 hours"},
                                                        {"10 -1 R 1", "worker_index \"-1\""},
                                                        {"10 0 X 1", "operation \"X\""},
                                                        {"10 0 R", "\"10 0 R\" is not"},
                                                        {"10 0 R 1 2", "row_id \"1 2\" is not an integer"},
                                                        {"10 0 R 1,,2", "row_id \"\" is not an integer"},
                                                        {"10 0 R 4", "row_id 4 is out of range for --rows 4"},
                                                        {"10 0 W -1", "row_id -1 is out of range"}}) {
    const absl::Status status = parse_trace("# comment\r\n10 0 R 0\r\n" + line, 4).status();
    EXPECT_THAT(std::string(status.message()), HasSubstr("line 3: " + cause));
  }
  EXPECT_THAT(std::string(parse_trace("# comment\n", 4).status().message()), HasSubstr("no operations"));
}

}  // namespace
}  // namespace batchstore
