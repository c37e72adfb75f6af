# A hook that changed an installed file gave 0 and a GO

**Found by** a model testing programs that use Kestrel's output. The hook ran `sed -i` on a signed file, and only `verify` failed.

**Cause.** Nothing looked at the files after a hook.

**Fix.** That of bug 19: a run during which the copy was changed does not count. The exit code is now 1 and the fleet says NO-GO.
`status` can still call the copy complete, beside its `no go` line, if the peer exits before its next look.

**Test.** `test_a_command_that_changes_a_file_gives_1` in `tests/system/test_exits.py`.
