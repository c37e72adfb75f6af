# `status` and `--exit-when-complete` passed an untrusted version

- **Found by** a model testing the clients.
- **How it showed.** `status` said only "complete", and a run whose command had failed exited with 0.
- **Cause.** Each had its own list of obstacles, and neither had this one.
- **Fix.** `status` reads the head's weight. The finish line succeeds only if no bundle has any obstacle.
- **Test.** `tests/system/test_untrusted_versions.py`.
- **Cost.** None measured.
- **Wrong guess.** The first form waited two minutes for a witness, since two machines with different untrusted versions never agree. It now waits ten seconds.
