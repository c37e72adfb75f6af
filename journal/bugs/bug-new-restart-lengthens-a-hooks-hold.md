# Each restart gave a hanging command ten more minutes

- **Found by** a model testing the clients.
- **How it showed.** The peer was killed and started during a long command, and a withdrawal still waited after 630 s.
- **Cause.** The new peer counted the hold from its own start.
- **Fix.** It counts from the start of the command's process.
- **Test.** `RestartsDoNotLengthenItsHold` in `tests/hooks/runner_test.cpp`.
- **Cost.** None.
