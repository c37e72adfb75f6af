# Bug 31: `status` is wrong about hooks, both ways

**Found by** models testing monitoring and random histories.

**How it showed.** A bundle whose command had not had its first turn showed no obstacle. A withdrawn bundle, or a peer whose
command had been removed, showed one for good.

**Cause.** `status` went only by the record of attempts.

**Fix.** A peer records that it has a command, and drops that and the attempts when it starts without one. `status` asks whether a
success is owed, which it never is for a withdrawal.

**Tests.** In `tests/system/test_hooks.py`, `test_status_has_no_obstacle_for_a_withdrawn_bundle_or_a_command_that_is_gone` and the
test of a command that waited its turn fail on 087e4df. The four scripts pass.

**Cost.** One more file, `hooks/wanted`.
