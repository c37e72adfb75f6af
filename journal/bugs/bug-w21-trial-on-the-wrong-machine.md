# A trial was installed or kept by a machine that it did not name

- **Found by** a model testing the clients, and a model testing two publishers.
- **How it showed.** A renamed laptop finished a trial for its old name. It, or the trial's publisher, kept the bad files after a rollback.
- **Cause.** Any ledger counted as meant for the machine, while the rollback did not.
- **Fix.** The store leaves an unfinished trial for others alone. Whoever holds a trial takes the head that replaces it with the content for all.
- **Test.** `tests/system/test_changed_choice.py`.
- **Cost.** None measured.
- **Not chosen.** Taking every head that replaces the trial would have made a field laptop a tester for good.
