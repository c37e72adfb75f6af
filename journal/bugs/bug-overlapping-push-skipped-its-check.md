# A push that overlapped another skipped the check for a shrunken bundle

- **Found by** a model testing the publisher's tools.
- **How it showed.** A wrong folder replaced every file in the fleet.
- **Cause.** It borrowed the other push's peer, which fetched only the other bundle.
- **Fix.** Pushes on one state folder take turns. Without the list of files, a push signs only with `--allow-shrink`.
- **Test.** `tests/system/test_push.py`.
- **Cost.** A push signs nothing while every holder is paused.
