# A push from a moved state folder wrote at its old place

- **Found by** a model testing the publisher's tools.
- **How it showed.** It left two copies in an earlier job's folder.
- **Cause.** The records have `STATE/fetched` as an absolute path.
- **Fix.** That folder moves with the state.
- **Test.** `tests/system/test_push.py`.
- **Cost.** None.
