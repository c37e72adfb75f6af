# A hung former share stalled the new output folder

- **Found by:** a model testing the latest fixes.
- **How it showed:** The share under `--out` hung, the operator gave a local folder, and nothing was installed there.
- **Cause:** The bundle's job looks in the former folder for its files, and waited there for good.
- **Fix:** A former drive seems not to be mounted until it has answered once. That is decided where every call to the disk passes.
- **Test:** `test_former_folders.py`.
- **Cost:** About half a minute at such a start, and the bundle is fetched again. A share that hangs only after it has answered
  still holds up what is being done there, until the peer is restarted.
- **Wrong turn:** The first test's imitation of a share let `statfs` through, and so did the fix. The test now pauses a real one.
- **Second fix:** A hang in the copying was blamed on the new folder. The log now names the former one too.
- **Third fix:** After a withdrawal the peer looks there every 2 s for good, so a later hang stalled the bundle. An answer now lasts
  only until the next review of the drive.
- **Wrong turn:** That fix was first dropped, since its test failed. The tests' barrier lost the last argument of `syscall`, so a timed wait
  for a thread spun and never ran out.
- **Still open** (`test_nor_does_one_that_begins_to_hang_in_the_copying`): a hang that begins between an answer and the calls that follow it.
- **Not taken:** Giving the former folder up, as a seed is. Its segments count as saved, so a laptop that is cut off would lose them to a
  pause of 15 s, after which it now carries on.
