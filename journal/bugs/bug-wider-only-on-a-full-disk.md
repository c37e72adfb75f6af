# `verify` passed a laptop that lacked a bundle, after a wider `--only` on a full disk

**How it showed.** Mixed seed 8114: "status hides bundle 3". On the real program, with a full tmpfs, `status` said "left out by --only" and `verify` gave 0, while the peer warned that it wanted that bundle.

**Cause.** The commands learn the peer's name and patterns from `passed`, which a full disk cannot replace. They dropped the stuck version by the old patterns.

**Fix.** A version that the peer is stuck on counts, whatever `passed` says. A starting peer marks the problems of the versions that it does not take, so narrower patterns still leave those out.
And a version that only the unrecorded choice takes stays stuck until that choice is on record.

**Wrong guess.** The first rule alone mended the real program, but the seed failed 1.5 s later: room had come back, and the ledger was saved before `passed`, which took the version off the list.

**Not chosen.** Removing `passed` needs no room, but loses the withdrawals that it holds. Writing the patterns in place changes a format.

**What remains.** Between its start and its first attempt at that version, the peer has recorded nothing, and the commands go by the old choice. The tests are in `report_test.cpp`, `mixed_seeds_test.cpp` and `test_unrecorded_choice.py`, which has an expected failure for this.
