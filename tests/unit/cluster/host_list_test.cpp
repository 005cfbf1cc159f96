#include "cluster/plan/host_list.h"

#include <gmock/gmock.h>

namespace batchstore {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

TEST(HostList, ReadsEveryCommonForm) {
  for (const char* text : {
           "a 4 r1\n10.0.0.2 2 r2",
           "# Comment, with a comma\n\n  A \t4\t\tR1 # note\r\n10.0.0.2   2 r2\r\n",
           "a slots=4 rack=r1\n10.0.0.2 rack=r2 servers=2\n",
           "\xEF\xBB\xBFHost,Servers,Rack\r\n\"a\",\"4\",\"r1\"\r\n,,\r\n10.0.0.2, 2.0, r2,\r\n",
           "Inventory 2\nRack;Owner;Host name;Server count\nr1;\"x; y\";a;4\nr2;;10.0.0.2;2\n",
           "host\tnote\tservers\track\ra\t\t4\tr1\r10.0.0.2\tnew disk\t2\tr2\r",
           ",host,servers,rack\n0,a,4,r1\n1,10.0.0.2,2,r2\n",
       }) {
    const auto list = parse_host_list(text, std::nullopt);
    ASSERT_TRUE(list.ok()) << text << list.status();
    EXPECT_THAT(list->hosts, ElementsAre(Host{"a", 4, "r1"}, Host{"10.0.0.2", 2, "r2"})) << text;
  }
}

TEST(HostList, ReadsZonesWithAndWithoutRacks) {
  for (const char* text :
       {"a 4 r1 Z1", "a zone=z1 servers=4 rack=r1", "Availability Zone,Host,Rack,Servers\nz1,a,r1,4"})
    EXPECT_THAT(parse_host_list(text, std::nullopt).value().hosts, ElementsAre(Host{"a", 4, "r1", "z1"}))
        << text;
  for (const char* text : {"a 4 zone=z1", "host,zone\na,z1"})
    EXPECT_THAT(parse_host_list(text, 4).value().hosts, ElementsAre(Host{"a", 4, "", "z1"})) << text;
}

TEST(HostList, AppliesTheDefaultCount) {
  EXPECT_THAT(parse_host_list("a\n::1\n", std::nullopt).value().hosts,
              ElementsAre(Host{"a", 1}, Host{"::1", 1}));
  EXPECT_THAT(parse_host_list("a\nb 0\n", 8).value().hosts, ElementsAre(Host{"a", 8}, Host{"b", 0}));
}

TEST(HostList, WarnsAboutWhatItIgnores) {
  EXPECT_THAT(parse_host_list("Title\nhost,rack,disks\na,r,4\n", std::nullopt).value().warnings,
              ElementsAre(HasSubstr("line 1"), HasSubstr("column 'disks'")));
}

TEST(HostList, NamesTheLineAndCauseOfEachError) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"# Empty\n", "no hosts"},
      {"a 1\nA 2\n", "line 2: host a is also on line 1"},
      {"a 1 r\nb 1\n", "line 2: only one of b and a has a rack"},
      {"a 1\nb\n", "line 2: host b has no server count"},
      {"a -1\n", "server count '-1'"},
      {"a 1.5\n", "server count '1.5'"},
      {"a nan\n", "server count 'nan'"},
      {"a 1 r z\nb 1 r\n", "line 2: only one of b and a has a zone"},
      {"a 1 r z extra\n", "unexpected value 'extra'"},
      {"a disks=1\n", "unknown key in 'disks=1'"},
      {"root@a 1\n", "'root@a' is not a host name"},
      {"10.0.0.256 1\n", "is not a host name"},
      {"host,servers\na,1\nTotal,1\n", "line 3: 'Total'"},
      {"host,ip,servers\n", "column 'ip' has the same meaning"},
      {std::string("\xFF\xFE"
                   "a\0",
                   4),
       "save it as UTF-8"},
  };
  for (const auto& [text, expected_message] : cases) {
    EXPECT_THAT(parse_host_list(text, std::nullopt).status().ToString(), HasSubstr(expected_message));
  }
}

}  // namespace
}  // namespace batchstore
