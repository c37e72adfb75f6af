# A push took a wiped first contact for a new fleet

- **Found by** the project, earlier.
- **How it showed.** It signed version 1, gave 0, and was ignored once a laptop came back.
- **Cause.** The two look alike.
- **Fix.** A blank fleet needs `--number`, except in the hour after `init`, if the first contact has no trace of an earlier state. See journal/design/fleet/push.md.
- **Test.** `tests/system/test_push.py`. A first contact that is replaced within that hour is an expected failure there.
- **Cost.** A fleet's first push may need `--number 1`.
