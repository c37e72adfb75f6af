# No push worked once a trial had ended that the first contacts had at their start

- **Found by** a model checking recorded histories of a fleet under faults.
- **How it showed.** Each push to a calm fleet gave 1: "no first contact has confirmed". Release 0.4.0 does the same.
- **Cause.** A peer said that it was still reading its disk while it had fewer heads than at its start. The end of a trial leaves one fewer for good.
- **Fix.** Once the list has been read whole, a shorter one lowers that count.
- **Test.** `tests/system/test_push.py`.
- **Cost.** None. A trial that ends before the list has been read whole could still leave the count too high until a restart.
- **Wrong guess.** That the build server's reused state folder, or the key's replacement, was to blame.
