#include "unit/tensor_file/shard_fixture.h"

namespace batchstore {
namespace {

class ShardOrderTest : public ShardFixture {
 protected:
  // Replaces all files. File i has row i. Returns the paths in reverse order.
  static Paths write_shards(const Paths& paths) {
    for (const auto& entry : std::filesystem::directory_iterator(".")) std::filesystem::remove_all(entry);
    for (size_t row = 0; row < paths.size(); ++row) {
      const std::string data = encode_elements(make_elements({row, 0, {1, 2}}));
      write_file(paths[row], make_npy_file(make_dictionary("'<i4'", "(1, 2)"), data));
    }
    return {paths.rbegin(), paths.rend()};
  }

  static Paths number_paths(std::string_view pattern, int first, int last) {
    Paths paths;
    for (int number = first; number <= last; ++number)
      paths.emplace_back(fmt::format(fmt::runtime(pattern), number));
    return paths;
  }
};

TEST_F(ShardOrderTest, AnUndeclaredListIsRefusedWithATemplateThatImportsIt) {
  const std::vector<std::pair<Paths, std::string>> cases = {
      {number_paths("part-{}.npy", 0, 11), "part-{0..11}.npy"},
      {number_paths("part-{}.npy", 1, 12), "part-{1..12}.npy"},
      {number_paths("{}", 0, 1), "{0..1}"},
      {number_paths("run7/e768_{:05}.npy", 0, 11), "run7/e768_{00000..00011}.npy"},
      {number_paths("p{:02}.npy", 0, 11), "p{00..11}.npy"},
      {number_paths("rank{}/e768.npy", 0, 10), "rank{0..10}/e768.npy"},
      {number_paths("a [b]?/p{}", 0, 1), "a [b]?/p{0..1}"},
      {number_paths("rank{0}/p{0}.npy", 0, 10), "rank{0..10}/p*.npy"},
      {number_paths("fold-1-of-5/p{}", 0, 1), "fold-1-of-5/p{0..1}"},
      {{"d0/p0", "d0/p1", "d1/p0", "d1/p1"}, "d{0..1}/p{0..1}"},
      {{"host0/p0", "host0/p1", "host1/p2", "host1/p3"}, "host*/p{0..3}"},
      {{"west/p-0.npy", "north/p-1.npy"}, "*/p-{0..1}.npy"},
      {{"part-000-9f3a.npy", "part-001-c27b5.npy", "part-002-e.npy"}, "part-{000..002}-*.npy"},
      {{"b2kmn-part0", "d5xj2-part1", "ptahj-part2"}, "*-part{0..2}"}};
  for (const auto& [paths, expected_template] : cases) {
    const Paths reversed_paths = write_shards(paths);
    EXPECT_ERROR(read_matrix(paths).status(), "quoted template '" + expected_template + "'.");
    expect_matrix({expected_template}, {}, {paths.size(), 2});
    expect_matrix(paths, {.order = ShardOrder::kGiven}, {paths.size(), 2});
    if (expected_template == "part-{1..12}.npy") {
      EXPECT_ERROR(read_matrix(paths, {.order = ShardOrder::kNumeric}).status(),
                   "the first or the last shard");
    } else {
      expect_matrix(reversed_paths, {.order = ShardOrder::kNumeric}, {paths.size(), 2});
    }
  }
}

TEST_F(ShardOrderTest, ACountDeclaresTheListInAnyOrder) {
  for (const Paths& paths :
       {number_paths("p-{}-of-12.npy", 0, 11), number_paths("p_{:05}_of_00012.npy", 1, 12),
        number_paths("p{}OF3", 1, 3), number_paths("s-{}-of-2/e768.npy", 0, 1),
        number_paths("p-{}-of-1", 1, 1), Paths{"west/p-0-of-3-9f", "west/p-1-of-3-27", "east/p-2-of-3-a1"},
        Paths{"fold-1-of-5/e.npy"}}) {
    expect_matrix(write_shards(paths), {}, {paths.size(), 2});
  }
}

TEST_F(ShardOrderTest, AnIncompleteListIsRefusedUnlessItsOrderIsGiven) {
  const std::vector<std::pair<Paths, std::string>> cases = {
      {{"p-0", "p-1", "p-3"}, "the shard p-2 is missing"},
      {{"host0/p0", "host0/p1", "host1/p3"}, "the shard host*/p2 is missing"},
      {{"d0/p0", "d1/p0", "d1/p1"}, "the shard d0/p1 is missing"},
      {{"p-0-9f3a", "p-2-c27b5"}, "the shard p-1-* is missing"},
      {{"part_099674ce2", "part_34543263f"}, "no number in their paths counts the shards"},
      {{"rows-0", "rows-100"}, "no number in their paths counts the shards"},
      {{"a", "b"}, "no number in their paths counts the shards"},
      {{"p-0", "p-1 (1)", "p-1"}, "no complete list"},
      {{"p-0", "p-01", "p-1"}, "no complete list"},
      {{"p-0", "p-99999999999999999999999"}, "no complete list"},
      {{"p-0-of-3", "p-1-of-3"}, "declares 3 shards, but the input has 2: shard 2 is missing"},
      {{"p-1-of-3", "p-2-of-3"}, "shard 0 or 3 is missing"},
      {{"p-1-of-3", "p-3-of-3"}, "shard 2 is missing"},
      {{"p-2-of-4"}, "shard 1 is missing"},
      {{"p-0-of-2", "p-2-of-2"}, "shard 1 is missing"},
      {{"p-0-of-1", "p-1-of-1"}, "declares 1 shards, but the input has 2"},
      {{"p-0-of-2", "p-1-of-4"}, "declare different shard counts"},
      {{"p-0-of-2", "p-1-of-2 copy", "p-1-of-2"}, "are the same shard"}};
  for (const auto& [paths, expected_error] : cases) {
    write_shards(paths);
    EXPECT_ERROR(read_matrix(paths).status(), expected_error);
    EXPECT_ERROR(read_matrix(paths, {.order = ShardOrder::kNumeric}).status(), expected_error);
    expect_matrix(paths, {.order = ShardOrder::kGiven}, {paths.size(), 2});
  }
}

TEST_F(ShardOrderTest, NumbersThatCountInDifferentOrdersNeedATemplate) {
  const std::vector<std::pair<Paths, std::string>> cases = {
      {{"worker-2/p-0", "worker-0/p-1", "worker-1/p-2"}, "worker-*/p-{0..2}"},
      {{"rank0/e-1", "rank1/e-0"}, "rank{0..1}/e-*"},
      {{"run1/p-00-3fa1", "run1/p-01-9bc0"}, "run1/p-{00..01}-*"}};
  for (const auto& [paths, expected_template] : cases) {
    write_shards(paths);
    for (const ShardOrder order : {ShardOrder::kChecked, ShardOrder::kNumeric}) {
      EXPECT_ERROR(read_matrix(paths, {.order = order}).status(), "order them differently");
      EXPECT_ERROR(read_matrix(paths, {.order = order}).status(), "'" + expected_template + "'");
    }
    expect_matrix({expected_template}, {}, {paths.size(), 2});
  }
}

TEST_F(ShardOrderTest, AnExistingFileThatTheListOmitsIsNamed) {
  write_shards(number_paths("p-{}", 0, 2));
  EXPECT_ERROR(read_matrix({"p-0", "p-2"}, {.order = ShardOrder::kNumeric}).status(),
               "the shard p-1 is missing from the input");
}

TEST_F(ShardOrderTest, ATemplateNamesItsMissingOrAmbiguousFile) {
  write_shards({"p-0", "p-1", "p-2", "q-0-a", "q-0-b", "r-0-of-3", "r-1-of-3"});
  EXPECT_ERROR(read_matrix({"p-{0..3}"}).status(), "the shard p-3 is missing");
  EXPECT_ERROR(read_matrix({"p-{0..3}"}, {.order = ShardOrder::kGiven}).status(), "the shard p-3 is missing");
  EXPECT_ERROR(read_matrix({"p-{0..99999999999999999999}"}).status(), "the shard p-3 is missing");
  EXPECT_ERROR(read_matrix({"p-{00..02}"}).status(), "the shard p-00 is missing");
  EXPECT_ERROR(read_matrix({"p-{2..0}"}).status(), "the range {2..0} descends");
  EXPECT_ERROR(read_matrix({"p-{0...2}"}).status(), "cannot open");
  EXPECT_ERROR(read_matrix({"q-{0..0}-*"}).status(), "q-0-* matches both q-0-a and q-0-b");
  EXPECT_ERROR(read_matrix({"r-{0..1}-of-3"}).status(), "shard 2 is missing");
  EXPECT_ERROR(read_matrix({"p-{0..1}", "./p-{1..2}"}).status(), "the input has ./p-1 twice");
  EXPECT_ERROR(read_matrix({"p-{0..1}", "p-2"}).status(), "quoted template 'p-{0..2}'");
  EXPECT_ERROR(read_matrix({"p-{0..1}" + std::string(5000, 'x')}).status(), "the limit is 4095");
}

TEST_F(ShardOrderTest, AWildcardMatchesWithinOneVisibleName) {
  write_shards({"a/p-0-x", "b/p-1-y", "a/p-10-z", ".c/p-0-x", "a/d/p-1-x", "a/.p-0-x"});
  for (const char* text : {"*/p-{0..1}-*", "*/*-{0..1}-*", ".//*//p-{0..1}-*"})
    expect_matrix({text}, {}, {2, 2});
}

TEST_F(ShardOrderTest, TemplatesAreConcatenatedInTheirOrder) {
  write_shards({"west/p0", "west/p1", "east/p0"});
  expect_matrix({"west/p{0..1}", "east/p{0..0}"}, {}, {3, 2});
}

TEST_F(ShardOrderTest, TheNameOfAnExistingFileIsNoTemplate) {
  expect_matrix(write_shards({"p-{0..1}"}), {}, {1, 2});
}

TEST_F(ShardOrderTest, AShapeShowsWhetherTheLastShardIsPresent) {
  const Paths paths = {"p-2", "p-0", "p-1"};
  for (size_t row = 0; row < 3; ++row)
    write_file(fmt::format("p-{}", row), encode_elements(make_elements({row, 0, {1, 2}})));
  ShardOptions options{.selection = {.data_type = DataType::kInt32, .dimension = 2}, .expected_row_count = 3};
  expect_matrix(paths, options, {3, 2});
  options.expected_row_count = 4;
  EXPECT_ERROR(read_matrix(paths, options).status(), "--shape has 4 rows, but the input has 3");
}

}  // namespace
}  // namespace batchstore
