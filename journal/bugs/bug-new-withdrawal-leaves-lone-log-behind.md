# A withdrawal left the log of a lone database behind for a moment

**Found by** a model testing the [fix](bug-new-withdrawal-parts-lone-log.md) that had caused it. In each case a program had died, and left rows in the `-wal` of a bundle of one file.

| How it showed | Cause | Fix |
|---|---|---|
| On a full disk, a program that connected just after the file had left deleted the log | There was no room for the copy, and the log left last | The log is swapped for a stopper before the file leaves, as in an update. That needs no room |
| A program waited at the move and the peer was killed. The log later lay beside a new version | The heir's stopper took the log in, and gave it back when it was lifted | The heir first sends the log after its file. Stoppers at a free name are lifted before a version takes it |
| A peer that could not read the log never finished, and left an empty memo at each try | The copy was required | The swap needs no copy, and the memo is made only once there is one |

**Also.** The heir moves a log only if its copy has gone ahead, or it might take the journal of a file that was just made anew. A peer that restarted while
the stoppers could not be lifted yet once left a `-shm` behind, since the file went aside first. So companions now follow before that wait too.

**Tests.** In `tests/system/test_lone_logs.py`, those from `test_a_program_that_makes_a_withdrawn_file_anew_cannot_delete_its_log_on_a_full_disk` to
`test_a_log_that_the_peer_cannot_read_does_not_hold_up_a_withdrawal`. Each row has a case that failed before.

**Cost.** A connection that is made during such a withdrawal gets an error. Where a program was stopped, the withdrawal is complete only once it has closed the file.

**Still open.** A drive such as exFAT has no swap. If no copy can be made there either, as on a full disk, the withdrawal waits and says why. Each order of two moves has a gap:
with the file first a connection deletes the log, and with the log first a kill leaves the file without it. A stopper that is a folder needs room. `test_open_switch.py` shows the wait.
