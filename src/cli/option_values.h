// How the values of all options are read.
#pragma once

#include "cli/commands.h"

namespace batchstore {

// Makes every option of `app` and its subcommands refuse an empty value, and read numbers as finite decimals.
// By itself, CLI11 reads "010" as 8, "" as 0, and "-1" as the largest unsigned value.
void require_strict_values(CLI::App& app);

}  // namespace batchstore
