# Keeping CI short and steady

## Time

CI took 811 s of the 900 that it may. The stages other than the system tests ran in turn, and that chain was the critical path:
`unit` 63 s, `matrix` 84, `sanitize` 379, `fuzz` 85, `arm` 48 and `lint` 72. Three of them end with one long test on one core.

| Option | Gain | Chosen |
|---|---|---|
| Lanes at falling priority, so that one stage fills another's tail | About 200 s, by estimate | Yes |
| Start the simulator's tests first. The longest came after 1,600 others | Not measured | Yes |
| Split the longest fault test by kind of lie | The lanes hide its tail, and each part would repeat the clean run | No |
| Precompiled headers for each target | 5% of the compiler's time with g++ and 13% with clang, on one library and its tests. We had guessed a third | No |
| `-O1` for the sanitizers | 3% on six test files and 22% on six others, and the tests may run slower | No |
| Shorter stack records and a smaller quarantine in AddressSanitizer | None beyond the noise | No |

These samples come from a busy machine.

## Flaky tests

The system tests were run in random order with 30 to 44 workers on three to five cores. Some runs also paused each test at random,
for up to 6 s, after a wait or a command. That found one fault of the peer, [in its switch](../store/permanent-folders.md#an-update-that-was-given-up), and these kinds in the tests.

| Kind | Cure |
|---|---|
| A starved peer wastes a third of a held link's allowance, so the awaited progress never comes | `HeldLink.wait_for_progress` gives that back |
| Programs at a fixed rate leave no idle moment on a slow disk | They come more seldom while nothing changes |
| A call that is held for 15 s counts as hung, which changes the phase | Look at every report, not the latest |
| A barrier on reading an installed file catches the peer's routine check | Set it while the peer stands at an earlier barrier |
| One peer's view is taken for another's | Wait for the one that the test goes on to ask |

## One file of slow tests

With lanes, a run on a busy machine took 842 s, and its last three minutes were one worker going through `test_hung_share.py`, of which three tests were failing at 150 s each. Workers
are dealt runs of neighbouring tests. They are now ordered by a hash of their names, and have 24 workers in place of 16.

## At 29 minutes

CI had grown to 29 minutes on 32 cores. All figures here are processor time on three cores of a busy machine, each taken once. **The whole of CI was not timed again**,
and by the sum of these parts it still takes about 20 minutes.

| Part | Core-minutes | How known |
|---|---|---|
| The develop build | 98, of which 47 are tests | Ninja's log, in wall time |
| The sanitize build | About 150 | Five files took 55 s, and there are about 800 |
| clang-tidy | About 65 | The same five took 24 s |
| The matrix | About 40 | One seed of every case took 121 s. We had believed 250 |
| The four `AThinContact` tests under sanitizers | 42 to 73 | CI's log |

| Option | Gain | Chosen |
|---|---|---|
| Batches of up to 12 sources in the sanitize and fuzz builds | 12 of the store's sources: 53 s for 103. Four of `serve`: 8.6 s for 14.8. Two test files: none | Yes |
| A crowd of 40 under sanitizers in place of four of 250, and one of two runs of the same hub | Most of those 42 to 73 core-minutes, and the stage's tail. All still run in `unit` | Yes |
| Start the crowds first, and the store's tests early | Not measured | Yes |
| One precompiled header for the sanitize build | 12% on five files | No: batches share the same work |
| One for clang-tidy | 7% | No |
| `-O1` for the sanitizers | 4% | No |
| `-O0` and that header | 60% of the compiler's time | No: the linker would take unoptimised copies of templates for the product too. Not tried at run time |
| One build for sanitizers and fuzzers | Not measured | No: every test would pay for the tracing of comparisons |
| mimalloc for the matrix | None, or 7% on huge pages. The C library's own allocator gained 15% on huge pages. The output was the same | No: one noisy run each |

The simulator has no hot spot. Over the whole matrix, `memcmp` takes 4.5%, the allocator about 6%, and no other function over 2%. The time is the peers' own.

CMake's own batches failed in four of ten tried, since sources reuse private names such as `kFormat`. `cmake/unity.cmake` therefore keeps two sources apart if one uses a name that the
other declares. That makes about 200 compilations of 800. Each batch passed `-fsyntax-only`, and each program was linked with its libraries whole, which found one undeclared dependency.
The develop build and clang-tidy still take each source by itself, with `-Wshadow`.

What remains is the sanitized tests, and code generation for GoogleTest's macros, which batches do not share.

## At 17 minutes

A run took 1,012 s. These figures are again processor time on three cores, each taken once or twice. **The whole of CI was not timed here.**

Reading headers and instantiating their templates takes 8.3 of the 12.6 s that g++ needs for one test file, and 7.9 of clang-tidy's 8.9 s.

| Option | Gain | Chosen |
|---|---|---|
| clang-tidy takes the batches of `cmake/unity.cmake` | A batch of 12 sources takes 8 to 14 s, and one source 5 to 9. There are 241 runs for 854. All of `scripts/lint` took at most 29 core-minutes, where clang-tidy took about 65 | Yes |
| AddressSanitizer notes 2 frames of each allocation, and not 30 | 12% of two tests. Leaks are still reported | Yes |
| The sanitize build leaves out the programs that no test runs | Their sources, and 20 of 51 links | Yes |
| The other lanes start during the develop build | Not measured. They fill its tail | Yes |
| Huge pages, or a larger cache, in the C library's allocator | From 7% less to 8% more, on three tests | No |
| `-O1` for the tests' own sources | 20% of their compilation | No: the linker would take those copies of templates for the product too |
| Traps in place of UndefinedBehaviorSanitizer's reports | 12% of one compilation | No: a failure would not say what it is |
| Batches in the develop build too | Not measured | No: nothing would then show a missing include |

A batch only filters. Its sources are pasted into one file, since the warning about an unused constant and some other checks skip included files.
If it has any finding, each source is checked by itself, so messages name the right line. Four planted faults each failed their batch. An unused
`using` could hide behind another source's use of that name, so the script looks for those itself.

The system tests cost little: one in 25 of them took 53 s. The sanitized tests and the three builds are what remains.
