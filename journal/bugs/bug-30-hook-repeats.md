# Bug 30: a hook is not retried, runs twice at once, or runs again after it succeeded

**Found by** models testing monitoring, random histories and the known issues.

**How it showed.** A failed command was dropped once a newer version was known. A restarted peer ran one beside the run that had
outlived its predecessor. A success that could not be saved was run again.

**Cause.** Only the newest version had a turn, the process was on no record, and a failed save counted as done.

**Fix.** The installed version keeps its turn. The process is recorded before it begins, and the next peer waits for it. A success
is saved again until that works.

That fix caused a stall, which the audit's workday found. In a PID namespace with an outer
`/proc`, the child's number named a stranger, and a peer that had been killed during a run waited for that process at every start.
The number is now taken from a pidfd, as `/proc` has it. 

A peer that was killed between the command's exit and the record still ran it again. A note of the exit code alone would be unsafe, since the
killed peer's sync may have used up the only report of a lost write. So each disk is now synced by a child process, which outlives the peer
and notes its result in `hooks/syncs`. The next peer waits for those, and records the success. If the children are killed too, as when a whole
service is, the report is gone with them and nobody can tell whether the work is on the disk. The command then runs again, as after a power cut.
So it does if the peer is killed before it has seen the exit code and the unchanged copy.

**Tests.** In `tests/system/test_hooks.py`, the tests of a newer version out of reach, a command that outlives its peer and a
success that cannot be recorded fail on 087e4df. `test_a_stranger_is_not_taken_for_the_command_where_proc_is_an_outer_namespaces`
fails without the pidfd. `test_a_success_outlives_a_peer_that_is_killed_before_it_is_recorded` and
`test_the_sync_after_a_success_outlives_its_peer` fail without the children. All six scripts have passed.

**Cost.** A command that hangs and outlives its peer holds up all others until it is ended. The log gives its number. Each success
forks the peer once for each disk, and memory that the peer changes during a long sync is held twice.
