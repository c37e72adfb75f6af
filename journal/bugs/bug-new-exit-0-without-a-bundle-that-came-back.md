# `--exit-when-complete` gave 0 without a bundle that had been published again

**Found by** a model reading baa33be. A camp withdrew its bundle, and published it again while it was apart. A laptop beside the office gave 0 without it.

**Cause.** That commit let any publisher speak for a withdrawn bundle.

**Fix.** That is undone, since a wrong 0 is worse than the false 1 that it had cured. A withdrawal needs its publisher's word, like any version.

**Test.** `test_a_withdrawn_bundle_needs_the_word_of_the_last_machine_that_withdrew_it` in `tests/system/test_confirmers.py`, which fails without the fix.

**Cost.** If the machine that withdrew a bundle has left for good, a fleet with no first contacts must run `withdraw` once more on another.
