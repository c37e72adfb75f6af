# A rollback's files were deleted under the publisher's command

**Found by** a model testing the clients.

**How it showed.** `KESTREL_PATH` vanished while `--on-complete` was copying it, because a correction had been
published.

**Cause.** Only a switch in the output folder asked for the command's hold.

**Fix.** `History` asks too before it removes a rollback's files, for a later version or a withdrawal.

**Test.** `test_the_files_of_a_rollback_stay_while_the_publishers_command_reads_them`.

**Cost.** Those files go up to 8 s after the command ends.
