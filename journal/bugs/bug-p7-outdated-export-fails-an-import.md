# An outdated export made a good `import` exit with 1

- **Found by** a model testing enrolment.
- **How it showed.** A new laptop could not open v1, from before a revocation. It installed v2, and exited with 1.
- **Cause.** Only damaged labels were excused.
- **Fix.** Any export that a later one on the stick replaces is passed over.
- **Test.** `tests/system/test_changed_choice.py`.
- **Cost.** None measured.

That fix missed the longer names of trials and updates, as a model testing sticks found. The last test in `tests/system/test_stick_heads.py` covers them.
