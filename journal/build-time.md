# Build and lint time

A cold `./run test` must fit 90 minutes on 2 cores. Lint and builds alone took about 155 CPU-minutes, for 48,000 lines
in 322 sources. The sources are short, so most of that was the same headers and template instantiations, repeated.

All figures are CPU time on a 32-core machine at a load average of 50 to 400. The load inflates them: the same ten
ASan compilations took 146 s (user and system) in one run and 70 s (user) in another. Each figure is from one run,
and differences under 2x between runs mean little.

## Options, on a sample of ten sources

| Variant | Seconds |
|---|---|
| GCC, release flags with fat LTO objects | 68, and 46 in a second run |
| ... with a precompiled header (PCH) of the standard library, Abseil, fmt, spdlog and gmock | 60 |
| GCC with the PCH and no LTO, at `-O2`, `-O1`, `-O0` | 33, 27, 27 |
| GCC ASan and UBSan, `-O1` | 146, and 70 |
| ... with the PCH, at `-Og`, `-O0` | 52, 50 |
| Clang 22 ASan and UBSan with the PCH, at `-O1`, `-O0` | 39, 22 |
| clang-tidy without and with the PCH | 40, 38 |

- **A PCH** saves about 1 s per source and costs 12 s for each set of flags. It does not share instantiations, and
  ccache accepts it only with relaxed checks. I expected it to halve clang-tidy's time; it gained nothing. Rejected.
- **Clang for the sanitizers** is faster, but they would no longer test the code that the release compiler generates.
- **Unity builds**, one translation unit per target, share both parsing and instantiation. 19 sources of `src/server`
  take 53 s under ASan at `-Og`; the one in the sample took 9 s alone, with the PCH. The largest unit needs 1.2 GB.
  Chosen for the `asan`, `tsan` and `fuzz` presets and for clang-tidy.
- **`-Og` instead of `-O1`** for ASan and TSan. Under TSan, `storage_test` compiles in 62 s instead of 94 s, and one of
  its two long tests runs for 111 s instead of 87 s. Chosen, because most directories have no long test.
- **The release preset stays as it was.** It proves that each source compiles with only its own includes, it keeps
  incremental builds short, and the wheel shares its objects: only the 14 sources of the binding and nanobind missed
  the cache.

## Name conflicts

Eight file-local names occurred twice or more in a directory. Renaming them would leave a rule that the release build
does not enforce, so `cmake/unity_build.cmake` detects conflicts and compiles those sources separately: 14 of 338.

The first version compared sources only with each other. It failed on `kMaxServerCount`, which was local to one source
and also declared by a header that another source included. It now follows the includes. The next 2,400 lines of new
code passed clang-tidy as unity files with no adjustment.

The scan uses regular expressions and runs when CMake configures. It does not see the enumerators of an unscoped enum,
for example. If a unity file reports a redefinition or an ambiguous name, configure again, and else rename one of them.

## clang-tidy reports the same findings

Two files of planted violations triggered 147 of the 155 enabled checks, with 171 findings. Included from a unity file,
they gave 169: `misc-unused-using-decls` and `misc-unused-alias-decls` examine only the main file. `./run` therefore also
checks separately each source that has a using-declaration or a namespace alias. `modernize-deprecated-headers` has
`CheckHeaderFile` on for the same reason. The other 8 checks, all `bugprone-`, fired in neither mode. The clang-analyzer
group was off already; it would need every source as a main file.

With a `typedef` appended to each of the 338 sources, `./run lint` reported all 338, and also a planted unused
using-declaration and an unused alias.

## Result

| Stage | CPU-minutes | Method |
|---|---|---|
| `lint` | 10.6 | Whole stage. The sample predicts 21 for one clang-tidy run per source. |
| `build_sanitizers` | 26.6 | Whole stage, empty cache: ASan 15.8, TSan 6.0, fuzzers 3.7 |
| `build_release` | about 45 | Extrapolated from 151 compilations |
| `test_release` | 8.2 | Whole stage |
| `test_python` | 6.5 | Whole stage, without the clusters' detached processes. 16 minutes elapsed with one worker. |
| `test_sanitizers` | 10.9 | Whole stage |
| `test_fuzzers` | 0.4 | Whole stage |

Lint and builds take about 82 CPU-minutes, and everything about 108, against an aim of 100. A cold run on 2 cores
of a busy machine passed in 65 minutes (commit 2bfd3eb). The figures include a new check, 42 simulator seeds and the
scenarios under ASan and UBSan, which costs about 4 CPU-minutes. The next saving would be a unity build of the release
preset's tests.

## mold and gold were replaced by the default linker

mold 1.10 linked a test program that the loader refused: "cannot apply additional memory protection after relocation". Its text
segment ended 4 bytes before a page boundary, and mold put the 4-byte `.tbss`, and with it the start of the RELRO segment, on the
unmapped page after it. Any program, the server included, can get that layout. lld cannot do GCC's link-time optimization.

gold later loaded one member of a static library twice, and refused to link `client_test` from the release preset's objects, which hold both
machine code and LTO data. Blaming gold was a wrong guess: the default linker did the same. The archive's index listed `std::string::_M_create`, which only the LTO data defined.

## Repeated and serial tests

The first whole run of 0.5.0 showed three kinds of waste. Each figure is from one run, at a load average of 30 to 370.

| Waste | Change | Effect |
|---|---|---|
| The `asan` preset registered the 94 Spin tests again, although its flags do not reach them | Only `release` runs them | 94 fewer tests |
| A verifier took about 4 CPU-seconds to compile at `-O1`, and 0.2 to 1.4 to run | `-O0`, except for large instances | 1.4 to compile and 0.3 to 2.7 to run, on three instances |
| The 500 small seeds ran in one process, minutes after all other tests had ended | 8 jobs, started first | 64 s instead of about 290 s. The ASan tests, with the first change too: 150 s instead of 287 s |

Running only the two main-file checks in clang-tidy's second pass saved 0.6 of 3.6 s on one source, because parsing dominates. Rejected.

A large layout's one seed has no stable cost: `parity3,parity5,simplex31` took 41 s and, 20 commits later, over 200 s.
A profile of the second run showed mostly scrubbing, whose period the seed draws from 0.5 to 10 s.

## Concurrent test stages

`./run test` took 1,552 s on 32 cores, with most test stages in sequence. Each figure is from one run on a shared machine.

| Change | Effect |
|---|---|
| A large layout's scrub period grows with its position count | The `parity3,parity5,simplex31` seed: 69 CPU-seconds instead of 349, both under a profiler and the latter with a trace. New faults changed its schedule too |
| `simulate` links mimalloc, because glibc's allocator then took 45% of that seed | 25 CPU-seconds instead of 54. 24 small seeds: 8.9 instead of 9.6 |
| The three pytest runs are separate stages, four stages run at a time, and the simulations start first | Without mimalloc, 849 s in all: 464 for the builds, and 361 for the tests, which is the time of `test_python` |

That run had ctest under `nice`, and both large ctest stages at once. Two tests with real timeouts failed in it:
`OpensTheStreamWithItsFirstFrameAndEndsWithIt` under ASan, probably on the first hello's timeout of 50 ms, and
`test_a_member_without_its_data_rejoins`, where `cluster status` reported etcd as down. So only the simulations run under `nice`,
three stages run at a time on 32 cores, and the sanitizers start last. Up to 12 cores, the stages run in sequence.
