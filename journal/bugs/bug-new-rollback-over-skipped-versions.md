# `rollback` skipped the versions that `--number` had passed

**Found by** reading [the fix for dated numbers](bug-new-numbered-version-had-no-way-back.md), which caused it.

**How it showed.** A publisher passed a colleague's version with `--number`, and rolled back. A laptop that was fed by stick got the files from before both.

**Cause.** An uncopied state folder was taken as proof that skipped numbers were unused. Only a protest could correct that, and neither a stick nor 0.3.0 sends one.

**Fix.** A bundle's first skip has no way back, as before that fix, and its test is back word for word. In a bundle that has skipped before, `import` refuses such a rollback,
and a peer protests for a neighbour that offers a version with a skipped number. The fourth stage of a protest is gone.
A first dated version on a second or upgraded publisher now has a way back if its peer has a neighbour. A copy is told by a file's time of birth, so `chown` and hard links no longer pass for one.

**Test.** `test_numbers_that_are_skipped_leave_no_way_back`, `test_unseen_versions.py` and `Catalogue.SpeaksForANeighboursVersionOnlyIfItsNumberWasSkipped`.

**Cost.** An only publisher that goes from 1 to `--number 10` for no such reason cannot roll that one version back. `publish` says so. Its disk is the same as that of a restored one.

**Still open.** A dated version has no way back if 0.3.0 signed it, or it is the first after a move, which looks just like a restore. `test_open_rollbacks.py` shows it.
It also shows the first skip. We tried to allow that where no other machine is known to have published. A publisher that had missed a colleague's first version then sent a new laptop the files from before it, by stick.
That trades a refusal for a wrong answer.
