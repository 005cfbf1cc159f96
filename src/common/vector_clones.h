// BATCHSTORE_VECTOR_CLONES compiles a function for several vector widths, and selects one at run time.
#pragma once

// ThreadSanitizer's runtime is not initialized when ifunc resolvers run.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)
#define BATCHSTORE_VECTOR_CLONES __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define BATCHSTORE_VECTOR_CLONES
#endif

// Also inlines the function's callees, so that they get each width. Clang refuses that combination.
#if defined(__clang__)
#define BATCHSTORE_FLATTENED_VECTOR_CLONES
#else
#define BATCHSTORE_FLATTENED_VECTOR_CLONES [[gnu::flatten]] BATCHSTORE_VECTOR_CLONES
#endif
