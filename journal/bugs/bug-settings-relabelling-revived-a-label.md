# A relabelling moved a machine that had left the site

**Found by** a model testing the fixes to settings and served files. A laptop was put in north by name, and then in a paused site by id. Relabelling north moved it back, and lifted its pause. Release 0.4.0 did not.

**Cause.** The relabelling signed again every setting that gave the old label, also one that had been overruled.

**Fix.** It goes by the settings that `set` lists. **Still open** on a signer that has never met that machine, since no signed record ties a name to an id. `set` prints the move.

**Test.** `test_reach_of_settings.py::test_one_that_has_been_moved_on_stays_where_it_is`, and the expected failure after it.
