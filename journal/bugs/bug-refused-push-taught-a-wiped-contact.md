# A refused push taught a wiped first contact, which then confirmed the retry

- **Found by** a model testing the fixes to `publish --push`.
- **How it showed.** The second try signed a used number and gave 0. Its build was thrown away.
- **Cause.** The contact had learnt the server's old heads, and only a connection that began blank was doubted.
- **Fix.** A contact with the trace of a wiped state says so until a machine that is no visitor has shown it a card.
- **Test.** `tests/system/test_push.py`.
- **Cost.** Still open, with an expected failure: a contact that was installed afresh, or restarted between the tries, looks like that of a fleet with no laptop yet.
  A note on the server was rejected: where the laptops know just what the server does, nothing would ever lift it.
