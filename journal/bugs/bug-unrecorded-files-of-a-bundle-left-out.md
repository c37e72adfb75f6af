# With `--only` and a lost state folder, withdrawn files stayed under a go (open)

- **Found by** a model testing the operator's tools.
- **How it showed.** A half-fetched bundle stayed in `OUT/.kestrel`, and one that 0.2.0 had installed stayed at `OUT/NAME`.
- **Cause.** With no ledger, a bundle that is left out was found only by its homes.
- **The attempt.** It is found by every name that the peer gives its files: a home, a staged tree, a folder in `_aside`, or a real `OUT/NAME`. The usual withdrawal then removes what is provably the peer's, and names the rest. `status` now names it after a republication too.
- **Test.** `tests/system/test_unrecorded_leftovers.py`.
- **Cost.** With `--only`, a start lists three more folders. A user's own folder with the name of a withdrawn bundle prevents a go, as it does without `--only`.
- **Rejected.** Putting every name in `OUT` on the card, which would tell the fleet of users' own files. A name goes there once a signed head has it.
- **Undone.** The attempt was 07047052, for both bugs of unrecorded files. Its mark stayed behind in 20 cases of `Store/EveryCall`, which its author had not run. A model testing it also saw a sound version called withdrawn on exFAT, and a go after a new `--out` or an unplugged drive. There was no time to mend that, so the test is now an expected failure.

**Expected to fail:** the last of `test_unknown_files_at_a_withdrawal.py`, for a user's own folder.
