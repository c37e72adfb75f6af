# An export found a copy damaged, and the machine went on counting

**Found by** a model testing the operator's tools. A block decayed after the day's patrol. `export` said so, and the fleet still said GO.

**Cause.** [The fix for `verify`](bug-new-found-flaws-did-not-count.md) missed the third command that reads a copy beside the peer.

**Fix.** `export` tells the peer of each segment that it could not read as signed. The peer reads it again for itself. No cost.

**Test.** `test_a_running_peer_mends_what_export_has_found` in `tests/system/test_found_flaws.py`, which failed before. The finder's script passes.
