# Bug 7: a withdrawal moved the live state folder aside

**Found by** a model testing the store. With `--out DATA --state DATA/kestrel/state`, a bundle named `kestrel` was refused, as it
should be. Its withdrawal then moved `DATA/kestrel` to `_aside`, with the peer's identity and all its progress.

**Cause.** Installs and removals each had their own list of what is in the way, and only the first had the state folder.

**Fix.** `Originals::check_way` is the one list, for both. It costs nothing.

**Test.** `test_a_withdrawal_leaves_the_state_folder_alone` in `tests/system/test_withdrawn.py`, which fails on 087e4df.
