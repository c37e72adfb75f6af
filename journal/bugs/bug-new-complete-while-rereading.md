# A changed file counted as complete while it was read again

**Found by** a model testing programs that use installed files.

**How it showed.** After an edit near the end of a large file, the laptop stayed complete until its reading got there. So did a
publisher. If the edit came while the peer was stopped, `status` went on saying complete after the start. So it did after a restart
that followed a disk's failure, if only `STATE/stuck` had taken the news.

**Cause.** New times only made suspects, and completion was withdrawn when a read failed. A start cleared the recorded problem before
anything had been read. A copy that is served in place saved its ledger only once every suspect had been read, and kept its
completion when a file could not be opened.

**Fix.** `Proof::written` names a file that may have been written since the whole copy was proven, and nothing counts as complete
while there is one. At a start it compares times with the ledger's `proven_ns`, which copies in place now record too. A start that
finds a recorded problem takes `complete` out of the ledger until the files have passed.

**Not chosen.** Withdrawing at any new time of change. Every update links and unlinks the unchanged files, so each would end in a
second reading of the whole bundle before a go. A change in the number of names therefore makes only suspects. An edit that puts the
date back within the same 2 s as such a change is found by that reading.

At first a start excused a file with a second name and a signed date in the same way. A model testing the store edited such a file
while the peer was stopped, and put the date back. That exception now holds only while an update is under way, whose
links explain the new times. I first removed it there too, and every update then cast doubt on the installed version, which two tests caught.

On tmpfs the first look at a file's writers also passed for a write, so every install was doubted and reported twice. That broke the set-up of
an earlier tester's script. A first look now makes only suspects (`test_on_tmpfs_an_untouched_copy_is_reported_complete_once`).

**Tests.** `tests/system/test_rereading.py`, and `Reports.ARestartDoesNotMakeACopyCompleteWhoseDiskHadFailed`. The older version's part has
`Succession.TheInstalledVersionDoesNotCountWhileAFileThatWasWrittenIsReadAgain`. A first test of the published file made its reads fail, and passed
without the fix: a failed read is a flaw in a segment, and only a failed open is an error.

**Cost.** After `touch`, `chmod` or `chgrp`, the copy shows as checking until those files have been read, and `complete` is then
reported again. The hook does not run again. The peer keeps 16 bytes more for each file.
On exFAT over FUSE a remount gives every file a new inode
number, which the peer cannot tell from a replacement, so the copy shows as checking until it has been read.
