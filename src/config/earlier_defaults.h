// Releases 0.3 and 0.4 wrote every key of [timing] and [limits] to cluster.toml, defaults included.
#pragma once

#include <toml++/toml.h>

namespace batchstore {

// In each table of `file` that has exactly the keys that such a release wrote, erases the entries that have
// that release's default. This release's defaults then apply to them.
void erase_earlier_defaults(toml::table& file);

}  // namespace batchstore
