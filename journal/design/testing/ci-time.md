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
