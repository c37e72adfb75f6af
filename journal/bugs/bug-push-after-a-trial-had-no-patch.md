# A push after another server's trial made no patch

- **Found by** a model following the manual.
- **How it showed.** It said that it lacked the files which it had just verified.
- **Cause.** It looked for the base only in the newest version's record.
- **Fix.** It looks in the record of the base.
- **Test.** `tests/system/test_push.py`.
- **Cost.** None.
