# A corrected `on-complete` command counted without a run

**Found by** a model testing the clients. The exit code was 0 and the verdict GO.

**Cause.** The record of a success named the version and its folder, but not the command.

**Fix.** `hooks/command` has the command's hash. Another command removes the successes before it is recorded. Without that file they count for the present command, so an upgrade repeats nothing.

**Cost.** Any edit of the command runs it again for every bundle. An edit that comes together with the upgrade is not noticed.

**Test.** `tests/system/test_hooks.py`, `test_only_the_present_commands_success_counts`.
