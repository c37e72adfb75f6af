# A trial after a withdrawal misled the verdict in both ways

- **Found by** the mixed histories, with seed 14 and four rounds, and by reading.
- **How it showed.** A laptop had left a bundle out with `--only`, and removed it at its withdrawal. Once that name was on trial again, the laptop was `old_version`. And one that was off with the files got a go, if the name was published again and an unaware publisher sent a higher trial.
- **Cause.** Only the latest version's floor counted. To make up for that, a standing withdrawal barred every laptop that had once had the bundle.
- **Fix.** The floor of each standing version counts, and only a head for all shows that a laptop has heard of one. A laptop that has heard of a withdrawal says that files may be left until its store has looked.
- **Test.** `tests/system/test_left_out_withdrawals.py`.
- **Cost.** None. Cards of earlier releases do not say what is left, and are judged as before.
- **What failed.** We first only lifted the bar. That gave a go for a laptop that was off with withdrawn files.
