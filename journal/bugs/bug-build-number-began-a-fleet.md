# A push with a build number took a wiped first contact for a new fleet

- **Found by** a model testing the fixes to `publish --push`.
- **How it showed.** `--number 41` gave 0, and then lost to the fleet's v3, since that name had once been withdrawn.
- **Cause.** Any `--number` stood for "this fleet is new", though no number passes a missed withdrawal.
- **Fix.** Only `--number 1` does.
- **Test.** `tests/system/test_push.py`.
- **Cost.** A new fleet's first build cannot have its own number, except in the hour after `init`.

**Expected to fail:** `test_misled_pushes.py`, where `--number 1` meets a first contact that was installed afresh.
