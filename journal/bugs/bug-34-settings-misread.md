# Settings were misread without a word

- **Found by:** a model testing installing and upgrading, and models testing defaults and field use.
- **Showed:** `up = 0` meant no cap. `site = 3.10` joined the site 3.1. Labels that differ in the case of an accented
  letter were two sites.
- **Cause:** Zero is the inner value for no cap. Numbers were read as doubles and printed again. Only ASCII letters are
  folded.
- **Fix:** A rate of zero is refused. A number is handed on as it is written.
- **Later:** The labels were [fixed](bug-new-case-of-accented-letters.md) with a library.
- **Test:** The first two of `test_surroundings.py`.
- **Cost:** Whoever wrote 0 for no cap must write `none`.
