# A machine stood in for another of the same name

- **Found by** reading the limits of a go.
- **How it showed.** Two laptops were called `debian`, and one was not ready. Once that was switched off, there was a go.
- **Cause.** The key that answered last took the name over, as a spare does, even if the watcher had seen both run.
- **Fix.** A watcher remembers the keys that it has listed together under one name. Neither replaces the other.
- **Test.** `test_switching_an_unready_namesake_off_gives_no_go` in `tests/system/test_roster.py`, and `tests/census/namesakes_test.cpp`.
- **Cost.** A spare that was counted under its name while the old machine still ran needs `--forget` or `revoke` for that.
- **What failed.** We first had both sign again, as proof that both ran. A plain count ended before that, and earlier releases never do it. Our test tried until it saw a no-go, and so hid this. Then we went by how long both were listed, which erred both ways. When the one that went was last heard tells it.
- **Left.** Two that no count has seen together pass for a machine and its spare. See also `bug-late-namesake-forgotten.md`.
