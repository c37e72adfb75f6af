# A repeated push undid a withdrawal, and a nightly one a rollback

- **Found by** a model testing revocations and withdrawals, and a model following the manual.
- **How it showed.** The same files went out again, with exit code 0.
- **Cause.** Nothing told a new server which files had been taken back.
- **Fix.** Such a head names the content that it undoes, and a push refuses that.
- **Test.** `tests/system/test_push.py`.
- **Cost.** Up to 12 bytes in those heads. The same files are missed if they are packed or cut in another way, or were taken back by an earlier release.
