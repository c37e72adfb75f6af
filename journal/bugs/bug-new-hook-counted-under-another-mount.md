# A run counted though another mount covered its files

- **Found by** a model reading an earlier fix.
- **How it showed.** A file system was mounted over the output folder and removed again while the command ran. The run counted.
- **Cause.** Mounts were compared only before and after the run.
- **Fix.** The thread that waits for the command polls the table of mounts. A mount that comes or goes over a signed file voids the run. The kernel does not say what changed, so a change that has left no trace, or that came while the peer was held up, has the command run once more.
- **Test.** `tests/system/test_watched_hooks.py`, with three commands whose mounts must still pass.
- **Cost.** The peer wakes 100 times a second while a command runs. A command with a remount that changes nothing runs twice.
- **What would not do.** To void a run for any change fails every command that mounts a stick. To void it for every traceless one fails that remount for good. So the second of two such runs in a row counts.
- **Also.** The watch replaces a comparison of the mount's number, under which a command that bound its folder read-only never counted.
- **Still open** (`test_also_twice_in_a_row`): that second run counts even if it was covered too. The table of mounts and the files look the same after a cover as after such a remount.
