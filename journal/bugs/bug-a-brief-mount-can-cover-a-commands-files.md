# A run counts though a brief mount covered its files

**Found by** a model reviewing the limits. **Still open.** It takes two mounts within 250 ms.

**Tried.** Spoiling a run at any change of mounts. The case then no longer shows, but five tests of sound commands fail, such as `test_a_command_may_unmount_a_disk`.
A command that mounts a stick would never count, and its machine would never get a go. That is worse, so it was undone.

**Cause.** Linux says only that the table has changed, and not how often. Events for single mounts need rights that the service lacks.

**Test.** `tests/system/test_watched_hooks.py`, `test_also_behind_another_change`, an expected failure.
