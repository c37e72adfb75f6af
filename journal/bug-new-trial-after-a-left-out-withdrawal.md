# A trial after a withdrawal prevented a go (open)

- **Found by** the mixed histories, with seed 14 and four rounds.
- **How it showed.** A laptop had left a bundle out with `--only`, and removed it at its withdrawal. Once that name was on trial again, the laptop was `old_version` while it ran.
- **Cause.** Its card lists what it had left out at its start. The verdict took that for withdrawn files, since the withdrawal still stood beneath the trial.
- **What we tried.** Once the name is in use again, the verdict goes by what the laptop says is left, as it does after a version for all. Cards of earlier releases do not say that, and are judged as before.
- **Test.** `tests/system/test_left_out_withdrawals.py`.
- **Wrong guess.** We first blamed the replaced key in that history. A test of that passed.
- **Undone.** A model testing that got a go for a laptop that was off with withdrawn files, once an unaware publisher had sent a trial. A false go is worse, so the test is now expected to fail.
