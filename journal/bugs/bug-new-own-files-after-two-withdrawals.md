# After a second withdrawal, any file under the name prevented a go

**Found by** a model testing the operator's tools. The check for unknown withdrawn versions had brought it in.

**How it showed.** A laptop had had all four versions: files, a withdrawal, files, a withdrawal. `verify` gave 1 for a file of the user's own under that name.

**Cause.** The check needs a record of every earlier version. None was kept of a withdrawal, and one with no index would not have counted.

**Fix.** A withdrawal's ledger moves to `past` like the others, and counts as a version that has no files.

**Cost.** It takes one of the 64 places there. A withdrawal that an earlier build has already forgotten still prevents a go.

**Test.** `test_own_files_are_known_after_two_withdrawals_unless_a_version_was_missed`. The case with none missed fails without the fix. The others must give no go.
