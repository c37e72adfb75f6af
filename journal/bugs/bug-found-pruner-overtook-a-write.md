# The pruner deleted a file that was slowly saved

- **Found by:** a model testing the fixes.
- **How it showed:** A long write ended after the pruner had read past it, and the file was deleted.
- **Cause:** Writers were sought only after the reading.
- **Fix:** A file that had a writer before it waits for another pass.
- **Test:** `broken_runs_test.cpp`.
- **Cost:** One more lease for each file.
