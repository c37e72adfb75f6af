# A waiting `fleet` overlooked a setting that was signed beside it

**Found by** a model testing `kestrel set`. With no peer on that machine, the wait ended in a go.

**Cause.** Before a go it read the folder's publications again, but not its settings. The page kept its view for half a second after a change.

**Fix.** It reads both, and the page makes a new view when the records change.

**Test.** `test_reach_of_settings.py::test_a_waiting_fleet_command_goes_by_what_is_signed_beside_it`. No cost was seen.
