# Bug 54: nested folders took cubic time

**Found by** a model's stress cases.

**How it showed.** 90 kB in 1,500 nested folders took the receiver 49 s of processor time.

**Cause.** Before it made a missing file, the writer looked at every folder above it, each by its whole path.

**Fix.** An open that fails with "not found" has shown that no link is in the way, so only the missing folders are visited. The same case now
takes 2.1 s.

**Test.** `tests/store/deep_tree_test.cpp` counts the calls.

**Wrong guess.** That open does follow a link in the top's place, as an existing test showed. The top is therefore always looked at.
