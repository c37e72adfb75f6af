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
- **Second fix:** A backup may have no note, or a newer one. So the state folder lists files that each version dropped,
  and a real folder with an old one of those is an earlier version's. A model testing the fix put such a file back by hand,
  and the copy was discarded.
- **Third fix:** The list was then ignored for a version that adds a name, so a backup passed for one that brought a file
  back. It is now ignored only if the tree has a file with that version's own date, which no older backup can have. Where
  an earlier release left no list, an unsigned file counts if it has a date that the peer gave other files of the version.
- **Wrong turn:** At first any old file counted there, so a user's own cost a sound copy at the upgrade.
- **Still open:** With no list, a backup passes if its extra files do not have such a date. It looks just like the version with a user's additions.
