# A push with `--number` could not be repeated

- **Found by** a model testing the publisher's tools.
- **How it showed.** After 1, the same command gave 2.
- **Cause.** The number was refused before the files were compared.
- **Fix.** The newest version's own number will do for its own files.
- **Test.** `tests/system/test_push.py`.
- **Cost.** None.
