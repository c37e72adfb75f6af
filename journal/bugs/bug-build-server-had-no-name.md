# A build server could not be revoked by name, and never showed as waiting

- **Found by** a model testing revocations and withdrawals.
- **How it showed.** A stolen one got the next version.
- **Cause.** Its peer gave no card at all.
- **Fix.** Its questions carry its name. While it is shut out it leaves a card, which the view drops once it is admitted.
- **Test.** `tests/system/test_push.py`.
- **Cost.** A name in each of a visitor's questions.
