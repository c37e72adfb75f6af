# The fleet did not hear of a hook that succeeded during a stop

**Found by** a model testing programs that use Kestrel's output. The fleet said NO-GO until that laptop was switched on again.

**Cause.** The peer left the fleet first, and then waited for the hook.

**Fix.** After a signal it waits for the hook first, and then leaves with the result. Versions that are waiting for their first turn
still get it, as before, so a script that stops the peer on `complete` keeps its hook.

**Test.** `test_the_fleet_hears_of_a_command_that_succeeds_during_a_stop` in `tests/system/test_exits.py`.

**Cost.** A stopping peer goes on fetching and serving for as long as its hook runs.
