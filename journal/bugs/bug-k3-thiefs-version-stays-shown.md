# Programs were still shown a thief's version

- **Found by** a model reading the project's records.
- **How it showed.** After `key replace`, an untrusted version stayed in `OUT/NAME` until a higher number was published. A laptop that had lost its state folder went back behind such a version.
- **Cause.** The order of versions knew nothing of trust, and the store went on tending an untrusted version as its target.
- **Fix.** Any version that is signed after the replacement takes its place, whatever the numbers. An untrusted version is never the target, and `Quarantine` takes `OUT/NAME` from it, also in `import` and for a bundle that `--only` leaves out. Its tree stays in its home, with any user's work, and gives its files to the next version. So the operator vouches for it by publishing the same files. One that only the output folder knows of gets a record, and casts the same doubt.
- **Test.** `tests/system/test_untrusted_versions.py`, and `test_missed_withdrawals.py` for the floors.
- **Cost.** A peer can go to a lower number, in that one case. A laptop that was off for several honest versions has one that `key replace` did not keep, so it shows nothing until its update is whole. It cannot tell that one from a thief's version that the operator has published over.
- **Wrong guess.** `--drop` used to drop the publisher's own version too, which had done little harm. With hiding, laptops that never got the thief's version lost their honest one. What was last signed on the replacing machine now stays valid, unless it is the newest.
- **What failed.** At first any trusted version could take that place. A model testing the fix broke it in four ways: a withdrawn version came back from a stale laptop; a restored publisher's `key replace` sent the fleet back to v1; the thief's tree passed for the older version; and the command did not run again. An untrusted version may be honest, so it now casts doubt on every lower one from before the replacement.
- **Also.** A new version first inherited an untrusted floor, and then none, which forgot an honest withdrawal. It now keeps what its machine's own last record vouches for.
- **It left** [one whose records were lost](bug-new-untrusted-version-after-a-lost-state-folder.md), and one in a former output folder.
- **Former output folders.** It stayed shown there, since only the present folder was looked at. `Quarantine` now visits each folder that the version has been in, and keeps looking for those that are away. See `test_former_folders.py`.
