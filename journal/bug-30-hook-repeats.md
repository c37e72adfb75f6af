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

Still open: a peer that is killed between the command's exit and the
record runs it again. No fix was built. A note of the exit code alone would be unsafe, since the killed peer's sync may have used
up the only report of a lost write.

**Tests.** In `tests/system/test_hooks.py`, the tests of a newer version out of reach, a command that outlives its peer and a
success that cannot be recorded fail on 087e4df. `test_a_stranger_is_not_taken_for_the_command_where_proc_is_an_outer_namespaces`
fails without the pidfd. Five of six scripts pass. `test_open_hooks.py` shows the open case.

**Cost.** A command that hangs and outlives its peer holds up all others until it is ended. The log gives its number.
