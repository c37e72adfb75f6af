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
- **Still open** (`test_nor_does_one_that_begins_to_hang_in_the_copying`): a share that hangs after it has answered.
- **Tried:** Asking the share again every 2 s. A bundle that looked there for withdrawn files then got past the hang, but its test stalled
  once on overloaded cores. The cause was not found, so that was undone. No asking covers the call itself.
- **Not taken:** Giving the former folder up, as a seed is. Its segments count as saved, so a laptop that is cut off would lose them to a
  pause of 15 s, after which it now carries on.
