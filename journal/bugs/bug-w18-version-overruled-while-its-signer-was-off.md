# A go without a fix whose signer was off

- **Found by** a model testing two publishers. It was the rest of [an earlier bug](bug-w18-ignored-publication-gets-a-go.md).
- **How it showed.** A branch sent a fix to a laptop and went off. The office had never seen it, and published past it. The laptop lost the fix, and there was a go.
- **Cause.** Only the signer's record objected. Witnesses did so only for a withdrawal, and any further version ended that.
- **Fix.** Every machine where the loser stood protests, also in an import. The protest travels as a repeat, so only a publisher who has heard it can end it. This replaces the rule for withdrawals.
- **Test.** `tests/system/test_ignored_publications.py`, and the mixed histories.
- **Cost.** A new record, `publications/protests`. A restored publisher that publishes past its own lost versions without `--number` must publish once more. So must a publisher
  if a laptop comes back later with another version of the losing line. A witness that is off prevents a go until it is on, or there is a new version.
- **What lost.** A protest that named the loser's own id would have let the next routine version silence its signer too. To protest whenever a head lacks an ancestor would alarm
  each laptop that is over 32 versions behind.
- **Wrong guesses.** A model testing the fix found two gaps. We took `--number` for the operator's consent unless the loser had skipped numbers too, which hid a plain fix in a fleet that
  numbers by date. And a kill could come between `complete` and the tick that saved the protest.
- **Left.** `--number` still passes for consent where no earlier version skipped numbers, since the manual tells a restored publisher to use it. A version that never left its signer has no witness.
  No fix is possible for that. In `test_open_rollbacks.py` its signer has never sent a datagram, so every other machine has the very input that it has where nothing was signed, and there the go is right.
