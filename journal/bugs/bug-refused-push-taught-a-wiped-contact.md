# A refused push taught a wiped first contact, which then confirmed the retry

- **Found by** a model testing the fixes to `publish --push`.
- **How it showed.** The second try signed a used number and gave 0. Its build was thrown away.
- **Cause.** The contact had learnt the server's old heads, and only a connection that began blank was doubted.
- **Fix.** A visitor does not listen to its own store until it has heard a head, or its command may sign. So a blank contact stays blank.
- **Test.** `tests/system/test_push.py`.
- **Cost.** One flag in the request for a footing.
- **What failed.** At first the contact said that it was wiped until a member had shown it a card. That missed one that was installed afresh or restarted, and
  a blank laptop ended it. A note on the server was rejected: where the laptops know just what the server does, nothing would ever lift it.
