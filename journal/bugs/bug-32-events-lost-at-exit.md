# A slow reader lost `complete` events at exit

**Found by** a model testing the fleet's view: with 300 bundles and a slow script, the peer exited with 0 and events were missing.

**Cause.** The output's queue was given 2 s at exit, however the reader was doing.

**Fix.** Once the state folder is free, the peer waits for as long as the reader goes on reading. It gives up after a pause of a
minute, or of 2 s after a signal, and says so in its log.

**Test.** `test_a_reader_that_comes_late_gets_every_event` in `tests/system/test_exits.py`.

**Cost.** A parent that never reads a full pipe waits a minute for the exit.
