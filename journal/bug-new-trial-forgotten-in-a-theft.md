# A trial that a thief had replaced passes for ignored (open)

- **Found by** the mixed histories, with seed 146 and four rounds.
- **How it showed.** A laptop had a colleague's trial, and missed a theft. It then objected to the first version after `key replace`, which prevented a go until somebody published again.
- **Cause.** The thief's head had replaced the trial's on the publisher, and was dropped in turn. So the new version names neither.
- **Why it is open.** The publisher no longer has the trial's head, and to take the ancestors from the thief's would let a thief hide a lost publication. We tried no fix.
- **Test.** In `tests/system/test_ignored_publications.py`, and expected to fail.
