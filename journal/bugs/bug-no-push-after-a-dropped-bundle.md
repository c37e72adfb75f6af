# No push worked after `key replace --drop`

- **Found by** a model testing the publisher's tools, and a model checking random histories.
- **How it showed.** Every push gave 1, and blamed the first contact.
- **Cause.** Witnesses compared digests that counted untrusted heads, which no new peer takes.
- **Fix.** They compare the trusted heads. Cards still list all.
- **Test.** `tests/system/test_push.py`.
- **Cost.** Two flags in a testimony.
