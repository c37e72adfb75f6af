# A hung former share stalled the new output folder

- **Found by:** a model testing the latest fixes.
- **How it showed:** The share under `--out` hung, the operator gave a local folder, and nothing was installed there.
- **Cause:** The bundle's job looks in the former folder for its files, and waited there for good.
- **Fix:** A former drive seems not to be mounted until it has answered once. That is decided where every call to the disk passes.
- **Test:** `test_former_folders.py`.
- **Cost:** About half a minute at such a start, and the bundle is fetched again. A share that hangs only after it has answered
  still holds up what is being done there, until the peer is restarted.
- **Wrong turn:** The first test's imitation of a share let `statfs` through, and so did the fix. The test now pauses a real one.
