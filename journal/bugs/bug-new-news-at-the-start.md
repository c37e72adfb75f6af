# News at the very start made a laptop give up a version that it had mostly fetched

**Found by** a model checking [changed tests](../design/testing/changed-tests.md): a test had been made to pause its source over the restart.

**Cause.** The swarm heard of version 2 before the store had opened version 1. It saw nothing worth finishing, and told the store to adopt
version 2. If a review happened to fall between the two openings, it went back to version 1, which is why only some delays showed the bug.

**Fix.** Until the store has opened a version of a name, the swarm chooses nothing. It only has the store remember each head, and chooses
as soon as a version is opened. A store with nothing to finish opens the first head by itself.

**Tests.** `..._however_late_its_ledger_is_read` in `tests/system/test_versions.py` no longer tries ten delays. It closes the folder of versions
until the news has come. It failed in 3 of 4 runs without the fix. `Versions.NewsThatComesBeforeTheStoreHasOpenedAnythingWaitsForThat` fails every time.
The pause is gone from the older test.

**Wrong guesses.** Holding the ledger back was not enough to fail: an idle swarm reviews at its next event, which was the opening. A second
bundle's news now comes just before. And the simulator's hollow store ignored a remembered head, so at first none of its fleets fetched anything.

**Cost.** A new laptop that hears of two versions at once opens the first for a moment, as it did before.
