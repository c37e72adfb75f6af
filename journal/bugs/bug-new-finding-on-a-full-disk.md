# What `verify` found on a full disk was forgotten

- **Found by** a model testing the core.
- **How it showed.** On a full XFS disk, `verify` named a wrong file, and `status` still said `complete`.
- **Cause.** The record was a new file, and the failure to make it was ignored.
- **Fix.** If no file can be made, the record is a second name of the ledger. If the disk refuses that too, `verify` says so.
- **Test.** `test_and_if_the_disk_has_no_room_for_a_new_file`.
- **Cost.** None known.
