// A catalog, and the requests of a client that has seen its latest version.
#pragma once

#include <gtest/gtest.h>

#include "metadata/catalog_edit.h"

namespace batchstore {

class CatalogFixture : public testing::Test {
 protected:
  ClusterConfig cluster_config_{.group_count = 8};

  CatalogRequest make_request(CatalogCommand command) {
    return {.command = std::move(command), .change_id = ++last_id_, .base_version = catalog_.get_version()};
  }
  ReplyCode apply_request(const CatalogRequest& request) {
    return apply_catalog_request(catalog_, request, cluster_config_, 2).code;
  }
  ReplyCode apply_command(CatalogCommand command) { return apply_request(make_request(std::move(command))); }

  CreateTable make_creation(const std::string& name) { return {name, {10, 4}, ++last_id_}; }
  // These return the last entry of the catalog.
  TableSpec add_entry(CatalogCommand command) {
    EXPECT_EQ(apply_command(std::move(command)), ReplyCode::kOk);
    return catalog_.tables.back();
  }
  TableSpec create_table(const std::string& name) { return add_entry(make_creation(name)); }
  // Takes the next step of the newest operation.
  TableSpec advance_operation() { return add_entry(AdvanceOperation{catalog_.generation}); }
  TableSpec publish_snapshot(const TableSpec& table, const std::string& name,
                             uint32_t lease_milliseconds = 0) {
    add_entry(CreateSnapshots{{{table, name, ++last_id_}}, lease_milliseconds});
    advance_operation();
    return advance_operation();
  }

  std::vector<std::string> list_names() const {
    std::vector<std::string> names;
    std::ranges::transform(catalog_.tables, std::back_inserter(names), &TableSpec::name);
    return names;
  }

  Catalog catalog_;
  uint64_t last_id_ = 0;
};

}  // namespace batchstore
