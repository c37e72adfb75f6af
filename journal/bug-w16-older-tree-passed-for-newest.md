# An older version's tree passed for the newest

- **Found by:** a model testing the store.
- **How it showed:** After `OUT` was restored from a backup, a rolled-back file was there again under a go.
- **Cause:** With its own home gone, the ledger took whatever `OUT/NAME` had. The extra file seemed to be a user's.
- **Fix:** `check_not_set_back` goes by the home's name, or by a note where there are no links. The installer, the
  sentry and `verify` ask it. The version is then built again as a repair.
- **Test:** `test_restored_out.py`.
- **Cost:** A `discarded` event, and an update's work.
- **Wrong turns:** Refusing every real folder broke the tests of adoption, so one with only signed names is still taken.
  The first fix missed drives with no links.
- **Still open:** A backup from an earlier release of a drive with no links has no note, and passes. With the peer
  stopped, `verify` passes a backup whose links were replaced by copies, until the peer runs.
