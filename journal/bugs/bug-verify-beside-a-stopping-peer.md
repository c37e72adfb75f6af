# What `verify` found beside a stopping peer was forgotten

- **Found by:** a model testing the operator's tools.
- **How it showed:** `verify` failed while the peer took its leave, and `status` then said complete.
- **Cause:** A running peer is told instead of the state folder, and one that is stopping no longer listens.
- **Fix:** The finding is recorded unless the peer still listens afterwards. A save of the ledger removes it only if that
  ledger has been incomplete.
- **Test:** `test_remembered_flaws.py`.
- **Cost:** None.
- **Wrong turn:** At first it was also recorded beside a paused peer, and then stayed over files that were right again.
