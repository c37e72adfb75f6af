# The only publisher passed for one of several after a restore

- **Found by** a model testing restores.
- **How it showed.** Once it had gone on from an older backup, `--exit-when-complete` gave 1 beside it for good.
- **Cause.** It had no record of its later version, so its next head named that among other machines' handovers.
- **Fix.** Half of a head's salt is a tag under the signing machine's id, by which it knows its own.
- **Test.** `test_the_only_publisher_confirms_after_a_restore` in `tests/system/test_confirmers.py`. It restored one file, and now restores the whole state folder.
- **Cost.** The salt has 32 random bits. A copy with the same identity passes for the same publisher, as it did already until either had published.
- **Left.** Heads of earlier releases have no tag, and nor do those signed before the machine's peer first ran.
  Such a head looks the same whoever signed it, and 0.1.0 kept no record of that. `test_confirmers.py` has a second publisher with just those facts, which must not confirm.
  The test of the false alarm, in `test_old_backups.py`, is expected to fail.
