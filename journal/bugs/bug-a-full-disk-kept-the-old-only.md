# A full disk kept the old `--only` on record

**Found by** the simulator's mixed seed 8114, and filed as a limit. `verify` gave 0 while a bundle that the peer now wanted was lacking.

**Cause.** The name and patterns lie in a file that is replaced, which needs room.

**Fix.** Every start writes `stuck` in place, and that now has the new choice until the other file takes it. Two guards that held versions back meanwhile are gone.

**Test.** `tests/system/test_unrecorded_choice.py`, which had an expected failure.
