# Bug 19: a hook runs on a wrong copy, a stale path or two versions, and counts

**Found by** models testing monitoring, random histories and the known issues.

**How it showed.** A command that had waited its turn loaded a modified file, or got a path that the files had left. One read half
of its files from the next version. A failure under 0.1.0 read as a success.

**Cause.** The path and the peer's word were taken once, at completion. Nothing held the files in place. 0.1.0 wrote the same
record after a failure.

**Fix.** The copy is read before the run and looked at after it, at its present path. While the command runs, the installer waits.
Successes have a new record, and one that 0.1.0 may have written is dropped. The first commit took the hold but nothing asked for
it, which a rerun of the scripts showed.

**Tests.** In `tests/system/test_hooks.py`, the tests of a changed copy (two), of the path and of 0.1.0's record fail on 087e4df.
`test_the_files_stay_in_place_while_the_command_runs` fails without the hold. The five scripts pass. The audit's `hooks_run_once`
called the repeat of a run on a changed copy a fault. It now excuses one only if the recorder changed a signed file of that copy
during the run, and the peer refused the run.

**Cost.** Each command waits for one more reading of the copy (not measured). An update, repair or withdrawal waits up to 10
minutes for it. After that the files are replaced, and the run does not count. Commands recorded by 0.1.0 run once more.
